//! What holds of every ledger, whether it was reached by applying entries or by reading updates.

use super::epoch::EpochKind;
use super::state::{Ledger, is_council};
use crate::change::Index;
use crate::identity::PeerId;

impl Ledger {
    /// Panics if the ledger contradicts itself. It is slow, and meant for tests.
    pub fn check_invariants(&self) {
        let (newest, stable, index) = (&self.newest, &self.stable, self.index());
        assert!(Index(0) < stable.index && stable.index <= newest.index, "stable is one of the checkpoints");
        assert!(newest.index <= index && self.news() <= newest.index, "no checkpoint lies ahead");
        assert!(newest.cut.includes(&stable.cut), "cuts only grow");
        assert!(is_council(self.voters(), |voter| self.roster.may_sit(voter)), "the voters are distinct members");
        assert!(self.claims.is_sorted_by(|one, next| one.index < next.index), "no two claims share an index");
        assert!(self.newest_claim() <= index, "no claim lies ahead");

        for (number, epoch) in (1..).zip(self.history()) {
            assert!(epoch.number == number && epoch.follows < epoch.index && epoch.index <= index, "{epoch:?}");
        }
        assert!(self.history.is_sorted_by_key(|epoch| epoch.index), "epochs are in order");
        let restoration = self.history.iter().rfind(|epoch| epoch.event == EpochKind::Restored);
        assert_eq!(self.restored, restoration.map_or(Index(0), |epoch| epoch.index), "the last restoration is known");

        for (number, peer) in (0..).zip(self.roster.iter()) {
            assert_eq!(peer.id, PeerId(number), "the roster is in the order of joining");
            assert_eq!(self.roster.by_key(&peer.profile.key).map(|it| it.id), Some(peer.id), "a key is one peer's");
            let epoch = self.epoch_of(peer.id).filter(|epoch| epoch.peers.contains(&peer.id));
            assert_eq!(epoch.and_then(|it| it.event.standing()), Some(peer.standing), "an epoch gave each standing");
            assert!(self.row(peer.id) <= newest.index, "nobody acknowledges a checkpoint before it is made");
        }
        let least_row = self.roster.members().map(|member| self.row(member.id)).min();
        assert_eq!(Some(self.least_row), least_row, "the least row is up to date");
    }
}
