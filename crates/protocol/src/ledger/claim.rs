//! Claims: one peer will issue some ids again, and every version of them that came before is dead.

use super::{Age, Denial, Ledger, Standing};
use crate::change::Index;
use crate::identity::PeerId;
use crate::store;
use driftline_rules::Rule;
use driftline_text::{Renaming, StreamId, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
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
    /// Those of `ids` that follow a gap in their stream, and are issued in another. `ids` has their new ids too.
    #[serde(with = "super::packed")]
    pub renamed: Version,
    /// An operator has given up this document, and every earlier edit to it counts for nothing.
    pub given_up: Option<String>,
}

impl Claim {
    /// It kills nothing, but no vote counts, and no change is taken, from a peer that has not read it.
    pub(crate) fn of_nothing(by: PeerId, nonce: u64, read: Index) -> Claim {
        let (ids, moved, gone, renamed, given_up) = Default::default();
        Claim { by, nonce, read, ids, moved, gone, renamed, given_up }
    }

    /// Each stream keeps its author.
    pub fn renaming(&self) -> Option<Renaming> {
        (!self.renamed.is_empty()).then(|| Renaming::new(self.renamed.clone(), PeerId(0).stream(self.nonce).0))
    }

    /// Moves these of its ids to other streams.
    pub(crate) fn rename(&mut self, ids: Version) {
        self.renamed = ids;
        let Some(renaming) = self.renaming() else { return };
        self.ids.merge(&renaming.version(&self.renamed));
        (self.moved, self.gone) = (renaming.version(&self.moved), renaming.version(&self.gone));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claimed {
    pub index: Index,
    age: Age,
    claim: Packed,
}

/// A claim as the ledger keeps it, which is for ever. A vessel's has a range for each burst of typing, and a range takes
/// two bytes like this, rather than sixteen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Claim", into = "Claim")]
struct Packed(Arc<[u8]>);

impl From<Claim> for Packed {
    fn from(claim: Claim) -> Packed {
        Packed(store::encode(&claim).into())
    }
}

impl From<Packed> for Claim {
    fn from(packed: Packed) -> Claim {
        postcard::from_bytes(&packed.0).expect("we packed it ourselves")
    }
}

impl Claimed {
    fn unpack(&self) -> Claim {
        self.claim.clone().into()
    }
}

impl Ledger {
    /// Oldest first. No two claims share an index. Each is unpacked as it is reached.
    pub fn claims_after(&self, index: Index) -> impl DoubleEndedIterator<Item = (Index, Claim)> + Clone {
        self.claimed_after(index).iter().map(|claimed| (claimed.index, claimed.unpack()))
    }

    /// Zero if there has been none.
    pub fn newest_claim(&self) -> Index {
        self.claims.last().map_or(Index(0), |claimed| claimed.index)
    }

    /// The standing of the peer that writes this stream.
    pub fn standing_of(&self, stream: StreamId) -> Option<Standing> {
        self.roster.get(PeerId::author_of(stream)).map(|author| author.standing)
    }

    pub(super) fn claimed_after(&self, index: Index) -> &[Claimed] {
        &self.claims[self.claims.partition_point(|claimed| claimed.index <= index)..]
    }

    pub(super) fn claim(&mut self, claim: Claim) -> Result<(), Denial> {
        // Edits inside a cut can never die, and peers fold them for good.
        if Rule::FreshClaim.holds() && claim.ids.overlaps(&self.newest.cut) {
            return Err(Denial::InCut);
        }
        if claim.ids.streams().iter().any(|&stream| self.standing_of(stream) == Some(Standing::Revoked)) {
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
        self.claims.push(Claimed { index: self.index(), age: self.age(), claim: claim.into() });
    }

    /// Two shipmates could cancel each other's claims for ever, so each round gives the claimant twice as long.
    /// One that can never return shuts nobody out.
    fn lock_out(&self, claim: &Claim) -> Duration {
        let earlier = self.claims.iter().map(|claimed| (claimed, claimed.unpack()));
        let rounds = earlier.filter(|(_, earlier)| earlier.ids.overlaps(&claim.ids)).enumerate();
        let is_rival = |by| by != claim.by && self.roster.get(by).is_some_and(|rival| !rival.standing.is_final());
        let waits = rounds.filter(|(_, (_, earlier))| is_rival(earlier.by)).map(|(round, (rival, _))| {
            let left = (LOCK_OUT * (1 << round.min(MAX_DOUBLINGS))).saturating_sub(self.age().since(rival.age));
            if rival.index > claim.read { left.max(Duration::from_secs(1)) } else { left }
        });
        waits.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::found;
    use driftline_text::Span;

    #[test]
    fn a_vessels_claim_is_kept_in_a_few_bytes_for_each_burst() {
        let bursts = (0..10_000).map(|burst| Span::new(PeerId(1).stream(0), 60 * burst..60 * burst + 25));
        let (mut ledger, ids) = (found(3), Version::from_iter(bursts));
        assert_eq!(ledger.ask_claim(1, ids.clone()), Some(Ok(())));
        assert!(ledger.claims[0].claim.0.len() < 20_000);
        assert_eq!(ledger.claims[0].unpack().ids, ids);
    }
}
