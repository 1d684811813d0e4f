//! The entries of Raft's log, and what each does to the ledger.
//!
//! An entry may be overtaken between its proposal and its turn, so each is checked again here. One that fails changes
//! nothing but the ledger's position.

use super::table::Table;
use super::{Age, Checkpoint, Claim, Event, Ledger, Petition, Position};
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::identity::{PeerId, PeerSet};
use crate::time::Wall;
use driftline_rules::Rule;
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub leader: PeerId,
    pub age: Age,
    pub wall: Wall,
    pub record: Record,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Says only who leads, and how old the fleet is.
    Tick,
    Checkpoint(Proposal),
    Petition(Petition),
    /// Differs from the last list by one voter, so that any two majorities overlap.
    Voters(Vec<PeerId>),
    /// Applies the policy for silence.
    Review,
    /// The leader lacks these `ids` of the cut of checkpoint `after`, and nobody has them to give.
    WriteOff {
        after: Index,
        #[serde(with = "super::packed")]
        ids: Version,
    },
}

/// A checkpoint, as the leader proposes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// The checkpoint that it follows, against whose cut its own is coded.
    after: Index,
    cut: Vec<u8>,
    /// How far the least well read of the votes behind the cut had read.
    read: Index,
    /// Only its rows count.
    rows: Table,
    stable: Index,
    stable_cut: StableCut,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum StableCut {
    Unchanged,
    OfNewest,
    /// Only voters keep the checkpoints in between.
    Coded(Vec<u8>),
}

impl Ledger {
    /// A checkpoint to follow the newest. `cut` comes from votes that had all read as far as `read`.
    pub(crate) fn propose(&self, cut: &Version, read: Index, rows: &[Index], stable: &Checkpoint) -> Proposal {
        let stable_cut = match stable.index {
            index if index == self.stable.index => StableCut::Unchanged,
            index if index == self.newest.index => StableCut::OfNewest,
            _ => StableCut::Coded(encode_version(&stable.cut, &self.newest.cut)),
        };
        let (cut, rows) = (encode_version(cut, &self.newest.cut), Table::default().next(rows, None, Age::default()));
        Proposal { after: self.newest.index, cut, read, rows, stable: stable.index, stable_cut }
    }

    /// Reads the committed entry at `position`. A new leader's first entry is empty.
    pub(crate) fn apply(&mut self, position: Position, entry: Option<Entry>) {
        let Position { term, index: follows } = std::mem::replace(&mut self.head.position, position);
        if position.term != term && self.voters().len() == 1 {
            self.lone_terms.push(position);
        }
        let Some(Entry { leader, age, wall, record }) = entry else { return self.head.leader = None };
        (self.head.leader, self.head.age, self.head.wall) = (Some(leader), age.max(self.age()), wall);
        match record {
            Record::Tick => {}
            Record::Checkpoint(proposal) => self.checkpoint(proposal).unwrap_or_default(),
            Record::Petition(petition) => self.decide(petition, follows),
            Record::Voters(voters) => self.seat(voters),
            Record::Review => self.review(follows),
            Record::WriteOff { after, ids } if after == self.newest.index => self.write_off(leader, ids, follows),
            Record::WriteOff { .. } => {}
        }
        self.lift_warnings();
        self.derive();
    }

    fn checkpoint(&mut self, proposal: Proposal) -> Option<()> {
        // A vote cast before a claim or an advance of stable may hold edits that have since died.
        let overtaken = Rule::FreshVotes.holds() && proposal.read < self.fresh_from();
        if overtaken || proposal.after != self.newest.index {
            return None;
        }
        let cut = decode_version(&proposal.cut, &self.newest.cut).ok().filter(|cut| cut.includes(&self.newest.cut))?;
        let proposed = proposal.rows.marks().map(|mark| mark.acknowledged.min(self.newest.index));
        let mut rows: Vec<Index> = self.rows().into_iter().zip(proposed).map(|(old, new)| old.max(new)).collect();

        // Someone may have been admitted since the proposal. Then the cut stands, and stable stays where it was.
        let acknowledged = self.roster.members().all(|member| rows[usize::from(member.id.0)] >= proposal.stable);
        let stable_cut = match proposal.stable_cut {
            _ if !acknowledged || proposal.stable <= self.stable.index => None,
            StableCut::Unchanged => None,
            StableCut::OfNewest => Some(self.newest.cut.clone()),
            StableCut::Coded(bytes) => Some(Arc::new(decode_version(&bytes, &self.newest.cut).ok()?)),
        };
        let index = self.index();
        if let Some(cut) = stable_cut {
            self.stable = Checkpoint { index: proposal.stable, cut };
            self.head.stable_advanced = index;
        }

        // Once stable has passed an outsider's row it means nothing, and the table is smaller without it.
        let outsiders = self.roster.iter().zip(&mut rows).filter(|(peer, _)| !peer.is_member());
        outsiders.filter(|(_, row)| **row < self.stable.index).for_each(|(_, row)| *row = Index(0));

        let grew = cut != *self.newest.cut;
        if grew && self.voters().len() == 1 {
            self.head.cut_alone = index;
        }
        if grew && self.site_with_majority().is_some() {
            self.head.cut_at_one_site = index;
        }
        self.table = self.table.next(&rows, (grew || self.epoch_is_new()).then_some(index), self.age());
        self.newest = Checkpoint { index, cut: if grew { Arc::new(cut) } else { self.newest.cut.clone() } };
        Some(())
    }

    fn seat(&mut self, voters: Vec<PeerId>) {
        let joining = voters.iter().filter(|voter| !self.voters().contains(voter)).count();
        let leaving = self.voters().iter().filter(|voter| !voters.contains(voter)).count();
        if joining + leaving == 1 && is_council(&voters, |voter| self.roster.is_member(voter)) {
            *self.voters.change(self.head.position.index) = voters;
        }
    }

    /// Begins a new council of `by` alone, `leap` places further on. Every member stays one and keeps its row, so
    /// nothing is discarded that the old council could not have discarded. If `by` was removed, this admits it.
    /// Named voters stay so only if they are all in `contact`.
    pub(crate) fn restore(&mut self, by: PeerId, contact: &PeerSet, reason: String, leap: u64, age: Age, wall: Wall) {
        let Position { term, index: follows } = self.position();
        let index = Index(follows.0 + leap);
        self.head.position = Position { term: term + 1, index };
        (self.head.leader, self.head.age, self.head.wall) = (Some(by), age.max(self.age()), wall);
        let given_up = std::mem::replace(self.voters.change(index), vec![by]);
        if !self.pinned_voters().iter().all(|&voter| voter == by || contact.contains(voter)) {
            self.settings.change(index).pinned.clear();
        }
        self.readmit(by, follows);
        self.begin_epoch(Event::Restored, given_up, Some(by), reason, follows);
        // Nobody takes edits from a peer that has not read the newest claim, and a forked peer cannot read this one.
        self.record_claim(Claim::of_nothing(by, leap, follows));
    }
}

pub(super) fn is_council(voters: &[PeerId], is_member: impl Fn(PeerId) -> bool) -> bool {
    let sound = |(at, voter): (usize, &PeerId)| is_member(*voter) && !voters[..at].contains(voter);
    (1..=16).contains(&voters.len()) && voters.iter().enumerate().all(sound)
}
