//! Claims: one peer announces that it will issue some stranded edits again, under their old ids.
//!
//! Several peers may hold the same stranded edit, and each would anchor it differently. A claim kills every copy of
//! those edits that was issued before it, so all peers end up with the last claimant's.

use super::position::Age;
use crate::change::Index;
use crate::identity::PeerId;
use crate::store;
use driftline_text::{Renumbering, StreamId, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One peer's announcement that it will issue some stranded edits again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The peer that will issue them.
    pub by: PeerId,
    /// Lets the claimant know its own claim from one that it made before a restart.
    pub nonce: u64,
    /// How far the claimant had read. A large claim can be minutes on its way, and must not undo a rival's meanwhile.
    pub read: Index,
    /// Of the edits.
    #[serde(with = "super::packed")]
    pub ids: Version,
    /// Empty in new claims, like [`Spared`].
    pub(crate) forecast: Forecast,
    /// Those of `ids` that follow a gap in their stream, and are issued in another. `ids` has their new ids too.
    #[serde(with = "super::packed")]
    pub renumbered: Version,
    /// Empty in new claims. See [`Spared`].
    pub(crate) spared: Box<[Spared]>,
    /// See [`Claim::closes`]. Its two parts share a string, since claims are hashed, and so can gain no field.
    pub(crate) given_up: Option<String>,
}

/// Nothing reads this. Claims of store format 16 have it, and a claim must keep its bytes, since the ledger's marks are
/// hashes of its entries: one voter may apply an entry before its upgrade, and another voter afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spared(String, #[serde(with = "super::packed")] Version, #[serde(with = "super::packed")] Version);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Forecast(#[serde(with = "super::packed")] Version, #[serde(with = "super::packed")] Version);

impl Claim {
    /// A claim to no edits. It is a barrier: no vote counts, and no change is taken, from a peer that has not read it.
    pub(crate) fn of_nothing(by: PeerId, nonce: u64, read: Index) -> Claim {
        let (ids, forecast, renumbered, spared, given_up) = Default::default();
        Claim { by, nonce, read, ids, forecast, renumbered, spared, given_up }
    }

    /// The barrier by which the council closes a document.
    pub(super) fn closing(self, doc: &str, successor: &str) -> Claim {
        Claim { given_up: Some(format!("{doc}\n{successor}")), ..self }
    }

    /// The document that an operator has given up, and its successor. Builds before identities named none.
    pub(super) fn closes(&self) -> Option<(&str, Option<&str>)> {
        let mut parts = self.given_up.as_ref()?.split('\n');
        Some((parts.next()?, parts.next()))
    }

    /// How the `renumbered` ids change. Their new streams belong to the same authors.
    pub fn renumbering(&self) -> Option<Renumbering> {
        (!self.renumbered.is_empty()).then(|| Renumbering::new(self.renumbered.clone(), PeerId(0).stream(self.nonce).0))
    }

    /// Moves these of its ids to other streams.
    pub(crate) fn renumber(&mut self, ids: Version) {
        self.renumbered = ids;
        let Some(renumbering) = self.renumbering() else { return };
        self.ids.merge(&renumbering.version(&self.renumbered));
    }
}

/// A claim that the council has granted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claimed {
    pub index: Index,
    pub age: Age,
    claim: PackedClaim,
}

/// A claim as the ledger keeps it, which is for ever. A vessel's has a range for each burst of typing, and a range takes
/// two bytes like this, rather than sixteen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Claim", into = "Claim")]
struct PackedClaim {
    bytes: Arc<[u8]>,
    /// The first and the last of its ids' streams. Streams sort by their age, so this rules out nearly all old claims.
    streams: Option<[StreamId; 2]>,
}

impl From<Claim> for PackedClaim {
    fn from(claim: Claim) -> PackedClaim {
        PackedClaim { bytes: store::encode(&claim).into(), streams: outermost_streams(&claim.ids) }
    }
}

impl From<PackedClaim> for Claim {
    fn from(packed: PackedClaim) -> Claim {
        postcard::from_bytes(&packed.bytes).expect("we packed it ourselves")
    }
}

fn outermost_streams(ids: &Version) -> Option<[StreamId; 2]> {
    Some([ids.streams().next()?, ids.streams().next_back()?])
}

/// Those of the `claims` that name any of these ids, each unpacked. Few others are.
pub(super) fn claims_on<'a>(claims: &'a [Claimed], ids: &'a Version) -> impl Iterator<Item = (&'a Claimed, Claim)> {
    let ours = Vec::from_iter(ids.streams());
    let may_name_any = move |claimed: &&Claimed| {
        let Some([first, last]) = claimed.claim.streams else { return false };
        ours.get(ours.partition_point(|&stream| stream < first)).is_some_and(|&stream| stream <= last)
    };
    claims.iter().filter(may_name_any).map(|it| (it, it.unpack())).filter(|(_, claim)| claim.ids.overlaps(ids))
}

impl Claimed {
    pub fn is_by(&self, member: PeerId) -> bool {
        // That is a claim's first field.
        postcard::from_bytes::<PeerId>(&self.claim.bytes).is_ok_and(|by| by == member)
    }

    pub fn new(index: Index, age: Age, claim: Claim) -> Claimed {
        Claimed { index, age, claim: claim.into() }
    }

    /// [`Claim::ids`], in the codec's form. It is read in place, where unpacking three years of claims takes 30 ms.
    pub fn packed_ids(&self) -> &[u8] {
        let (_by, _nonce, _read, ids): (PeerId, u64, Index, _) =
            postcard::from_bytes(&self.claim.bytes).expect("we packed it ourselves");
        ids
    }

    pub fn bytes(&self) -> &[u8] {
        &self.claim.bytes
    }

    pub fn unpack(&self) -> Claim {
        self.claim.clone().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::found;
    use driftline_text::Span;

    /// Otherwise two voters that apply it on either side of their upgrades would get different marks.
    #[test]
    fn a_claim_of_the_first_release_keeps_its_bytes() {
        #[derive(Serialize)]
        struct Packed(#[serde(with = "crate::ledger::packed")] Version);
        let ids = |end| Packed(Version::from_iter([Span::new(PeerId(1).stream(0), 0..end)]));
        let spared = vec![("log", ids(5), ids(6))];
        let old = store::encode(&(PeerId(1), 7u64, Index(9), ids(9), ids(2), ids(3), ids(4), spared, None::<String>));
        let claim: Claim = postcard::from_bytes(&old).unwrap();
        assert_eq!((&claim.ids, &claim.renumbered), (&ids(9).0, &ids(4).0));
        assert_eq!(store::encode(&PackedClaim::from(claim)), old);
    }

    #[test]
    fn a_claim_on_other_streams_is_not_unpacked() {
        let ids = |stream| Version::from_iter([Span::new(StreamId(stream), 0..9)]);
        let mut claims = [1, 2, 3].map(|stream| {
            let claim = Claim { ids: ids(stream), ..Claim::of_nothing(PeerId(1), 0, Index(0)) };
            Claimed::new(Index(stream), Age::default(), claim)
        });
        // To unpack one of these would panic.
        [0, 2].into_iter().for_each(|at| claims[at].claim.bytes = Arc::default());
        assert_eq!(Vec::from_iter(claims_on(&claims, &ids(2)).map(|(it, _)| it.index)), [Index(2)]);
    }

    #[test]
    fn a_vessels_claim_is_kept_in_a_few_bytes_for_each_burst() {
        let bursts = (0..10_000).map(|burst| Span::new(PeerId(1).stream(0), 60 * burst..60 * burst + 25));
        let (mut ledger, ids) = (found(3), Version::from_iter(bursts));
        assert_eq!(ledger.ask_claim(1, ids.clone()), Some(Ok(())));
        assert!(ledger.claims[0].claim.bytes.len() < 20_000);
        assert_eq!(ledger.claims[0].unpack().ids, ids);
        assert_eq!(ledger.claims[0].packed_ids(), crate::codec::encode_version(&ids, &Version::default()));
    }
}
