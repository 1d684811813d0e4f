//! The changes that several kinds of entry have in common: beginning an epoch, and recording a claim.

use super::claim::{Claim, Claimed};
use super::epoch::{Epoch, EpochKind, held_at_removal};
use super::groups::oldest_living_group;
use super::roster::{Member, Rights, Standing};
use super::state::Ledger;
use super::warrant::{SignedMotion, Warrant};
use crate::change::Index;
use crate::identity::{PeerId, Profile};
use driftline_text::Version;
use std::sync::Arc;

/// A ledger on its way from one index to the next. Its position is already the new one.
pub(super) struct Transition<'a> {
    pub ledger: &'a mut Ledger,
    /// The index that it had before.
    pub follows: Index,
}

impl Transition<'_> {
    /// Gives a peer its number. The epoch that follows admits it.
    pub fn enrol(&mut self, profile: Profile, rights: Rights) -> PeerId {
        let id = PeerId(u16::try_from(self.ledger.roster.len()).expect("joining checks for room"));
        let (standing, index, since) = (Standing::Member, self.ledger.index(), self.ledger.age());
        self.ledger.roster.put(Member {
            id,
            profile,
            rights,
            standing,
            admitted: index,
            epoch: 0,
            since,
            changed: index,
            former_names: Default::default(),
            former_sites: Default::default(),
        });
        id
    }

    pub fn begin_epoch(&mut self, event: EpochKind, peers: Vec<PeerId>, warrant: Option<Warrant>, reason: String) {
        let held = match event {
            EpochKind::Removed => held_at_removal(&peers, &self.ledger.newest.cut, oldest_living_group(self.ledger)),
            _ => Version::default(),
        };
        let by = warrant.as_ref().map(|warrant| warrant.order.from);
        self.begin_epoch_with(event, peers, by, warrant, reason, held);
    }

    /// See [`Epoch::held`].
    pub fn begin_epoch_with(
        &mut self,
        event: EpochKind,
        peers: Vec<PeerId>,
        by: Option<PeerId>,
        warrant: Option<Warrant>,
        reason: String,
        held: Version,
    ) {
        let (number, index, age) = (self.ledger.epoch() + 1, self.ledger.index(), self.ledger.age());
        if let Some(standing) = event.standing() {
            for &id in &peers {
                let peer = self.ledger.roster.change(id, index);
                (peer.standing, peer.epoch, peer.since) = (standing, number, age);
                if peer.is_member() {
                    peer.admitted = index;
                }
            }
        }
        let seal = self.ledger.history.last().map_or(self.ledger.fleet, |last| last.seal);
        let mut epoch = Epoch {
            number,
            index,
            wall: self.ledger.wall(),
            age,
            event,
            peers,
            by,
            reason,
            held: held.into(),
            warrant: warrant.map(Box::new),
            follows: self.follows,
            seal,
        };
        let lines = Vec::from_iter(epoch.peers.iter().filter_map(|&id| self.ledger.roster.get(id)));
        epoch.seal = epoch.seal_after(seal, &lines);
        self.ledger.remember_epoch(epoch);
    }

    pub fn readmit(&mut self, peer: PeerId) {
        if !self.ledger.roster.is_member(peer) {
            self.begin_epoch(EpochKind::Returned, vec![peer], None, String::new());
        }
    }

    /// Removes, retires or revokes those of the peers for whom that is a change.
    pub fn expel(&mut self, event: EpochKind, peers: &[PeerId], order: Option<&SignedMotion>, reason: String) {
        let named = self.ledger.roster.iter().filter(|peer| peers.contains(&peer.id));
        let peers: Vec<PeerId> = named.filter(|peer| event.changes(Some(peer.standing))).map(|peer| peer.id).collect();
        if !peers.is_empty() {
            self.begin_epoch(event, peers, order.cloned().map(Warrant::from), reason);
            if event != EpochKind::Removed {
                // So they are sent again with this news, over any that such a key has made up for a ship meanwhile.
                self.ledger.settings.change(self.ledger.head.position.index);
            }
            if let (EpochKind::Revoked, Some(order)) = (event, order) {
                // Revoking kills changes. So, as after any claim, votes must be cast again and replication must start
                // over.
                self.record_claim(Claim::of_nothing(order.from, 0, self.follows));
            }
        }
    }

    pub fn record_claim(&mut self, claim: Claim) {
        assert!(self.ledger.newest_claim() < self.ledger.index(), "an entry records at most one claim");
        let claimed = Claimed::new(self.ledger.index(), self.ledger.age(), claim);
        Arc::make_mut(&mut self.ledger.claims).push(claimed);
    }
}
