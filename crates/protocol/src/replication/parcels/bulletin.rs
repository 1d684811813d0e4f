//! What a site has last read in the parcels of another, whichever of its laptops has unpacked them.
//!
//! Shipmates tell each other of it, and keep the latest [`Edition`] whole. So any of them can pack the answer.

use super::cuts::short_hash;
use super::edition::Edition;
use super::holdings::{Holdings, Wants};
use super::letter::Letter;
use super::long::{Extent, Long};
use super::roll_call::RollCall;
use crate::api::Wish;
use crate::base_protocol::{Holdings as Told, Levels, Receipt};
use crate::change::Index;
use crate::documents::Documents;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::selection::Selection;
use crate::store::{Kind, Slot, Store};
use prost::Message;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The oldest make way.
const MOST_RECEIPTS: usize = 64;

/// The newest word on what the site holds.
#[derive(Serialize, Deserialize)]
pub struct Word {
    pub from: PeerId,
    pub stamp: u64,
    pub holdings: Holdings,
    /// Its sender's row when it came. One that has risen since is newer news. One that has not may be of a disk that is gone.
    pub row: Index,
}

/// What one laptop here has of one of the site's long bundles.
#[derive(Serialize, Deserialize)]
struct Arrival {
    laptop: PeerId,
    sender: PeerId,
    long: Long,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Bulletin {
    pub site: String,
    pub edition: Edition,
    pub(super) word: Option<Word>,
    /// They came with the word.
    pub(super) wants: Wants,
    /// What the site has of the long bundles from here, by their hashes.
    receipts: Vec<(u64, Extent)>,
    arrivals: Vec<Arrival>,
    pub roll_call: RollCall,
    /// The laptops that have unpacked since one last could take all, each with its encoded holdings. The latest is last.
    unserved: Vec<(PeerId, Vec<u8>)>,
}

/// Shipmates pass changes to each other, and not the checkpoints of single documents. So the answer must rest on the lower.
fn lower_levels(word: &mut Told, other: &Told) {
    let levels =
        |of: &Told| BTreeMap::from_iter(of.ahead.iter().flat_map(|it| it.documents.iter().map(|&doc| (doc, it.index))));
    let (theirs, mut lowered) = (levels(other), BTreeMap::<u64, Vec<u64>>::new());
    for (doc, level) in levels(word) {
        lowered.entry(level.min(theirs.get(&doc).copied().unwrap_or(other.held))).or_default().push(doc);
    }
    lowered.retain(|&index, _| index > word.held);
    word.ahead = lowered.into_iter().map(|(index, documents)| Levels { index, documents }).collect();
}

impl Bulletin {
    fn slot(site: &str) -> Slot {
        Kind::Bulletin.slot(short_hash(site) as u32)
    }

    pub fn load(store: &mut Store, site: &str) -> Bulletin {
        let stored = store.try_load::<Bulletin>(Bulletin::slot(site)).ok().flatten().filter(|it| it.site == site);
        stored.unwrap_or_else(|| Bulletin { site: site.into(), ..Bulletin::default() })
    }

    pub(super) fn save(&self, store: &mut Store) {
        store.save(Bulletin::slot(&self.site), self);
    }

    /// Makes what `laptop` has read the latest edition.
    pub fn publish(&mut self, laptop: PeerId) {
        (self.edition.changes, self.edition.by) = (self.edition.changes.saturating_add(1), Some(laptop));
    }

    /// After an unpack. `documents` are those of this laptop, and are given if it could not take all.
    pub fn note_reader(&mut self, me: PeerId, documents: Option<&Documents>, chosen: &Selection) {
        self.unserved.retain(|(reader, _)| documents.is_some() && *reader != me);
        self.unserved.extend(documents.map(|it| (me, Holdings::tell(it, chosen, &[]).encode_to_vec())));
    }

    /// The word for a pack whose writer has its `own`. An answer that is made for one laptop may be of no use to a shipmate with
    /// other folders or older checkpoints. If such a one has last unpacked, in vain, and is `present`, the pack speaks for it.
    pub(super) fn word_to_tell(&self, own: Told, me: PeerId, present: &[PeerId]) -> Told {
        let others = self.unserved.iter().filter(|(reader, _)| *reader != me && present.contains(reader));
        let mut others = Vec::from_iter(others.filter_map(|(_, bytes)| Told::decode(&bytes[..]).ok()));
        let is_anothers_turn = self.unserved.last().is_some_and(|(reader, _)| *reader != me);
        let differs = |it: &mut Told| it.held < own.held || (&it.folders, &it.lost) != (&own.folders, &own.lost);
        let mut word = match others.pop_if(|it| is_anothers_turn && differs(it)) {
            Some(theirs) => {
                others.push(own.clone());
                Told { wishes: own.wishes, wish_hops: own.wish_hops, ..theirs }
            }
            None => own,
        };
        others.iter().for_each(|other| lower_levels(&mut word, other));
        word
    }

    /// By the site's last word.
    pub fn wishes(&self) -> Vec<Wish> {
        let names = self.word.iter().flat_map(|it| &it.holdings.wishes);
        let hops = self.wants.hops.iter().copied().chain(std::iter::repeat(0));
        names.zip(hops).map(|(&name, hops)| Wish { hops, name }).collect()
    }

    /// `is_newest` says that this laptop has read no later pack of that sender.
    pub(super) fn hear(&mut self, ledger: &Ledger, from: PeerId, letter: &mut Letter, is_newest: bool) {
        let stamp = letter.stamp;
        let is_newest = is_newest && self.word.as_ref().is_none_or(|word| word.from != from || word.stamp <= stamp);
        let supersedes = |word: &Word| if word.from == from { stamp > word.stamp } else { is_newest };
        if let Some((holdings, wants)) = letter.holdings.take().filter(|_| self.word.as_ref().is_none_or(supersedes)) {
            (self.word, self.wants) = (Some(Word { from, stamp, holdings, row: ledger.row(from) }), wants);
        }
        self.edition.stamp = self.edition.stamp.max(stamp);
        if is_newest && letter.presence.peers.contains(&from.0.into()) {
            self.roll_call.hear(&letter.presence, ledger);
        }
        for Receipt { bundle, ranges } in letter.receipts.iter().filter(|_| is_newest) {
            let mut arrived = Extent::default();
            ranges.as_chunks().0.iter().for_each(|&[start, end]| arrived.insert(start, end.min(u32::MAX.into())));
            self.receipts.retain(|(hash, _)| hash != bundle);
            self.receipts.push((*bundle, arrived));
            self.receipts.drain(..self.receipts.len().saturating_sub(MOST_RECEIPTS));
        }
    }

    /// That sender has no other long bundles under way.
    pub(super) fn keep_arrivals(&mut self, sender: PeerId, under_way: &[u64]) {
        self.arrivals.retain(|it| it.sender != sender || under_way.contains(&it.long.hash));
    }

    /// All that this laptop has, each with its sender.
    pub(super) fn set_arrivals<'a>(&mut self, laptop: PeerId, longs: impl Iterator<Item = (PeerId, &'a Long)>) {
        self.arrivals.retain(|it| it.laptop != laptop);
        self.arrivals.extend(longs.map(|(sender, long)| Arrival { laptop, sender, long: long.clone() }));
    }

    /// Notes in one of this laptop's long bundles how much the site has.
    pub(super) fn apply_receipt(&self, long: &mut Long) {
        if let Some((_, arrived)) = self.receipts.iter().find(|(hash, _)| *hash == long.hash) {
            long.arrived = Extent::default();
            arrived.ranges().for_each(|[start, end]| long.arrived.insert(start, end.min(long.len)));
        }
    }

    /// For the site's long bundles, each with so many ranges at most. The pieces stay on the laptop that has unpacked them, and any
    /// may unpack the rest. So a range is acknowledged only if all have it that have any, or one has the whole.
    pub(super) fn receipts(&self, most_ranges: usize) -> impl Iterator<Item = Receipt> {
        let mut common = BTreeMap::<u64, Long>::new();
        for Arrival { long, .. } in &self.arrivals {
            let known = common.entry(long.hash).or_insert_with(|| long.clone());
            if long.is_whole() {
                known.clone_from(long);
            } else if !known.is_whole() {
                known.arrived = known.arrived.intersection(&long.arrived);
            }
        }
        let ranges = move |long: &Long| long.arrived.ranges().take(most_ranges).flatten().collect();
        common.into_values().map(move |it| Receipt { bundle: it.hash, ranges: ranges(&it) })
    }
}
