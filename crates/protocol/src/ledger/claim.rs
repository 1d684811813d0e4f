//! Claims: one peer will issue some ids again, and every version of them that came before is dead.

use super::{Age, Denial, Ledger, Standing};
use crate::change::Index;
use crate::identity::PeerId;
use driftline_rules::Rule;
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a first claim shuts out rivals: enough to issue, reach the voters, and be cut.
const LOCK_OUT: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub by: PeerId,
    /// Lets the claimant know its own claim from one that it made before a restart.
    pub nonce: u64,
    /// How far the claimant had read. A large claim can be minutes on its way, and must not undo a rival's meanwhile.
    pub read: Index,
    #[serde(with = "super::packed")]
    pub ids: Version,
    /// Those of `ids` that lost their neighbour, and those that delete what is already gone.
    #[serde(with = "super::packed")]
    pub moved: Version,
    #[serde(with = "super::packed")]
    pub gone: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claimed {
    pub index: Index,
    age: Age,
    claim: Claim,
}

impl Ledger {
    /// Oldest first. No two claims share an index.
    pub fn claims_after(&self, index: Index) -> impl DoubleEndedIterator<Item = (Index, &Claim)> + Clone {
        self.claimed_after(index).iter().map(|claimed| (claimed.index, &claimed.claim))
    }

    /// Zero if there has been none.
    pub fn newest_claim(&self) -> Index {
        self.claims.last().map_or(Index(0), |claimed| claimed.index)
    }

    pub(super) fn claimed_after(&self, index: Index) -> &[Claimed] {
        &self.claims[self.claims.partition_point(|claimed| claimed.index <= index)..]
    }

    pub(super) fn claim(&mut self, claim: Claim) -> Result<(), Denial> {
        // Edits inside a cut can never die, and peers fold them for good.
        if Rule::FreshClaim.holds() && claim.ids.overlaps(&self.newest.cut) {
            return Err(Denial::InCut);
        }
        let revoked = |peer| self.roster.get(peer).is_some_and(|peer| peer.standing == Standing::Revoked);
        if claim.ids.streams().iter().any(|&stream| revoked(PeerId::author_of(stream))) {
            return Err(Denial::RevokedAuthor);
        }
        let wait = self.lock_out(&claim);
        if !wait.is_zero() {
            return Err(Denial::LockedOut { wait });
        }
        self.record_claim(claim);
        Ok(())
    }

    pub(super) fn record_claim(&mut self, claim: Claim) {
        self.claims.push(Claimed { index: self.index(), age: self.age(), claim });
    }

    /// Two shipmates could cancel each other's claims for ever, so each round gives the claimant twice as long.
    fn lock_out(&self, claim: &Claim) -> Duration {
        let earlier = self.claims.iter().filter(|earlier| earlier.claim.ids.overlaps(&claim.ids));
        let waits = earlier.enumerate().filter(|(_, earlier)| earlier.claim.by != claim.by).map(|(round, rival)| {
            let left = (LOCK_OUT * (1 << round.min(MAX_DOUBLINGS))).saturating_sub(self.age().since(rival.age));
            if rival.index > claim.read { left.max(Duration::from_secs(1)) } else { left }
        });
        waits.max().unwrap_or_default()
    }
}
