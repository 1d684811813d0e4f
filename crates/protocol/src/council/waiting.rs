//! The checkpoints between stable and the newest, which only voters keep.
//!
//! Stable advances to the newest of these that every member has acknowledged. Rounding down is always safe, so this is
//! only a cache: it may be thinned, and need not be the same on every voter. The ledger no longer has their cuts, so each
//! is kept with the signatures of a state that had. Where those prove nothing, or no longer do, two voters sign it afresh.

use super::message::{Message, WaitingCut};
use super::slots::{WAITING_SLOT, attestation_slot, cut_slot};
use super::turn::Turn;
use crate::archive::StoredCut;
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::identity::PeerId;
use crate::ledger::{Attestation, Checkpoint, Ledger, attest, attestation, attests};
use crate::store::Store;
use crate::time::Time;
use driftline_text::Version;
use std::time::Duration;

const MAX_KEPT: usize = 48;

/// How much more a checkpoint is worth when some member's row rounds down to it.
const WORTH_OF_A_ROW: u128 = 64;

const REPEAT: Duration = Duration::from_secs(20);
const LONGEST_REPEAT: Duration = Duration::from_secs(3600);

pub(super) struct Waiting {
    /// In order. Their cuts are on disk.
    kept: Vec<Index>,
    /// How far a new voter has got in fetching those from before its time, and when it asks next.
    fetch: Option<(Index, Time)>,
    /// The last whose attestation was taken from the ledger.
    attested: Index,
    /// How often the leader has asked in vain for a second signature, and when it asks next.
    asked: (u32, Time),
}

impl Waiting {
    pub fn open(store: &mut Store) -> Waiting {
        let kept: Vec<Index> = store.load(WAITING_SLOT).unwrap_or_default();
        Waiting { fetch: kept.is_empty().then(Default::default), kept, attested: Index(0), asked: Default::default() }
    }

    pub fn clear(self, store: &mut Store) {
        self.kept.into_iter().for_each(|index| forget(store, index));
        store.delete(WAITING_SLOT);
    }

    pub fn follow(&mut self, turn: &mut Turn) {
        // Only the last checkpoint whose cut grew is kept. Later ones have the same cut, and members are not asked to
        // acknowledge them.
        let (news, cut) = (turn.ledger.news(), turn.ledger.newest().cut.clone());
        self.keep(turn, news, &cut);
        if self.attested != news
            && self.kept.contains(&news)
            && let Some(attestation) = attestation(turn.ledger)
        {
            turn.cx.store.save(attestation_slot(news), &attestation);
            self.attested = news;
        }
    }

    /// The newest up to `limit` that the other voters would take for stable, with what they need for that.
    pub fn newest_within(
        &self,
        store: &mut Store,
        ledger: &Ledger,
        limit: Index,
    ) -> Option<(Checkpoint, Option<Box<Attestation>>)> {
        self.kept.iter().rev().filter(|&&index| index <= limit).find_map(|&index| match index {
            _ if index == ledger.news() || ledger.voters().len() == 1 => Some((load(store, ledger, index)?, None)),
            _ => load_attested(store, ledger, index).map(|(checkpoint, attestation)| (checkpoint, Some(attestation))),
        })
    }

    pub fn fetch(&mut self, turn: &mut Turn, leader: Option<PeerId>) {
        if leader == Some(turn.me) && self.fetch.is_none() {
            self.seek_attestation(turn);
        }
        let Some((above, again)) = &mut self.fetch else { return };
        let others = leader.into_iter().chain(turn.other_voters());
        let others = Vec::from_iter(others.filter(|&other| other != turn.me && turn.reaches(other)));
        if let Some(&other) = others.iter().cycle().nth(self.asked.0 as usize)
            && turn.is_due(*again)
        {
            *again = turn.now + REPEAT;
            turn.wake(*again);
            turn.send(other, Message::FetchWaiting { above: *above });
        }
    }

    /// A checkpoint that all have acknowledged waits only if it has no proof. The other voters are asked in turn.
    fn seek_attestation(&mut self, turn: &mut Turn) {
        let limit = turn.ledger.silence().stable_limit(&turn.ledger.rows());
        let Some(stuck) = self.kept.iter().rfind(|&&index| index <= limit && index < turn.ledger.news()) else {
            return self.asked = Default::default();
        };
        if turn.is_due(self.asked.1) {
            self.fetch = Some((Index(stuck.0 - 1), turn.now));
            self.asked = (self.asked.0 + 1, turn.now + (REPEAT * (self.asked.0 + 1)).min(LONGEST_REPEAT));
        }
    }

    pub fn answer(&self, turn: &mut Turn, from: PeerId, above: Index) {
        let mut later = self.kept.iter().filter(|&&index| index > above);
        let next = later.find_map(|&index| {
            load_attested(turn.cx.store, turn.ledger, index).or_else(|| {
                let checkpoint = load(turn.cx.store, turn.ledger, index)?;
                let own_word = Box::new(attest(&checkpoint, turn.me, turn.secret));
                Some((checkpoint, own_word))
            })
        });
        let kept = next.map(|(Checkpoint { index, cut }, attestation)| {
            let stable = turn.ledger.stable();
            WaitingCut { index, stable: stable.index, cut: encode_version(&cut, &stable.cut), attestation }
        });
        turn.send(from, Message::WaitingCut { above, kept });
    }

    pub fn receive(&mut self, turn: &mut Turn, from: PeerId, above: Index, kept: Option<WaitingCut>) {
        if self.fetch.is_none_or(|fetch| fetch.0 != above) {
            return;
        }
        let Some(mut kept) = kept.filter(|kept| kept.index > above && kept.index < turn.ledger.news()) else {
            return self.fetch = None;
        };
        let stable = turn.ledger.stable();
        let fits = kept.stable == stable.index && kept.index > stable.index;
        let Some(cut) = decode_version(&kept.cut, &stable.cut).ok().filter(|_| fits) else { return };
        self.fetch = Some((kept.index, turn.now));
        if !attests(turn.ledger, &kept.attestation, kept.index, &cut) && can_witness(turn, from, kept.index, &cut) {
            kept.attestation.add_witness(turn.me, turn.secret);
        }
        if attests(turn.ledger, &kept.attestation, kept.index, &cut) {
            turn.cx.store.save(attestation_slot(kept.index), &kept.attestation);
            self.keep(turn, kept.index, &cut);
            turn.counts.bump("checkpoint-recalled");
        }
    }

    pub fn check_invariants(&self, ledger: &Ledger) {
        assert!(self.kept.is_sorted_by(|one, next| one < next), "waiting checkpoints are in order");
        assert!(self.kept.len() <= MAX_KEPT, "waiting checkpoints are thinned");
        assert!(self.kept.first().is_none_or(|&oldest| oldest > ledger.stable().index), "what is stable waits no more");
    }

    fn keep(&mut self, turn: &mut Turn, index: Index, cut: &Version) {
        let (store, stable, before) = (&mut *turn.cx.store, turn.ledger.stable().index, self.kept.clone());
        if let Err(at) = self.kept.binary_search(&index)
            && index > stable
        {
            self.kept.insert(at, index);
            let stored = StoredCut::new(store, cut);
            store.save(cut_slot(index), &stored);
        }
        let passed = self.kept.partition_point(|&index| index <= stable);
        self.kept.drain(..passed).for_each(|index| forget(store, index));
        if self.kept.len() > MAX_KEPT {
            forget(store, self.kept.remove(least_useful(&self.kept, &turn.ledger.rows())));
            turn.counts.bump("checkpoint-thinned");
        }
        if self.kept != before {
            store.save(WAITING_SLOT, &self.kept);
        }
    }
}

/// Whether this voter has the same cut, or has taken the whole ledger of that time on the word of the voter that it comes `from`.
fn can_witness(turn: &mut Turn, from: PeerId, index: Index, cut: &Version) -> bool {
    match load(turn.cx.store, turn.ledger, index) {
        Some(own) => *own.cut == *cut,
        None => turn.last_alone.is_some_and(|(voter, until)| voter == from && index <= until),
    }
}

fn load(store: &mut Store, ledger: &Ledger, index: Index) -> Option<Checkpoint> {
    if index == ledger.news() {
        return Some(Checkpoint { index, cut: ledger.newest().cut.clone() });
    }
    let cut = store.load::<StoredCut>(cut_slot(index))?.load(store).ok()?;
    Some(Checkpoint { index, cut: cut.into() })
}

fn load_attested(store: &mut Store, ledger: &Ledger, index: Index) -> Option<(Checkpoint, Box<Attestation>)> {
    let (attestation, checkpoint) =
        (store.load::<Box<Attestation>>(attestation_slot(index))?, load(store, ledger, index)?);
    attests(ledger, &attestation, index, &checkpoint.cut).then_some((checkpoint, attestation))
}

fn forget(store: &mut Store, index: Index) {
    [cut_slot(index), attestation_slot(index)].into_iter().for_each(|slot| store.delete(slot));
}

/// The one whose loss leaves the smallest gap for its age, so that the gaps grow in proportion to age.
fn least_useful(kept: &[Index], rows: &[Index]) -> usize {
    let newest = kept[kept.len() - 1];
    let worth = |&at: &usize| {
        let (gap, age) = (kept[at + 1].0 - kept[at - 1].0, newest.0 - kept[at].0);
        let is_a_row = rows.iter().any(|row| (kept[at]..kept[at + 1]).contains(row));
        (u128::from(gap) << u32::BITS) / u128::from(age) * if is_a_row { WORTH_OF_A_ROW } else { 1 }
    };
    (1..kept.len() - 1).min_by_key(worth).expect("more than two are kept")
}
