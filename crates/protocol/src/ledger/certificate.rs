//! The signatures under one state of the ledger. `signing` makes and checks them.

use crate::change::Index;
use crate::identity::{Key, PeerId, Secret, Signature};
use crate::store::encode;
use serde::{Deserialize, Serialize};

/// What a voter signs, of a state that it has worked out itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub(super) hash: [u8; 32],
    /// A follower signs before the entry is committed, so its word counts only beside this peer's, which signs after.
    pub(super) leader: PeerId,
    /// If the state has only one voter: who, and since when.
    pub(super) alone: Option<(PeerId, Index)>,
    /// The last checkpoint with news, and the digest of its cut.
    pub(super) news: (Index, [u8; 16]),
}

impl Statement {
    pub fn sign(&self, secret: &Secret) -> Signature {
        secret.sign(&self.words())
    }

    pub(super) fn is_signed_by(&self, key: &Key, signature: &Signature) -> bool {
        key.has_signed(&self.words(), signature)
    }

    pub(super) fn check(&self) -> [u8; 4] {
        *self.hash.first_chunk().expect("a hash is longer")
    }

    fn words(&self) -> Vec<u8> {
        encode(&("driftline state", self))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signer {
    pub peer: PeerId,
    pub signature: Signature,
}

/// Who stands behind a state, besides its leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Backing {
    /// The leader is the only voter. It is an operator, or has been alone since before states were signed.
    Nobody,
    /// Another voter has come to the same state.
    Witness(Signer),
    /// The leader is the only voter, and another signed the earlier state that left it so.
    Mandate(Statement, Signer),
}

/// It travels and is stored with its state, and proves that however much the reader has missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Certificate {
    /// The start of the hash. A reader that comes to another has forked, and must not take its neighbour for a forger.
    pub(super) check: [u8; 4],
    pub(super) leader: Signer,
    pub(super) backing: Backing,
}

/// Proves the cut of one checkpoint, once the ledger has gone on to others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attestation {
    pub(super) statement: Statement,
    pub(super) leader: Signature,
    pub(super) witness: Option<Signer>,
}

impl Attestation {
    pub fn add_witness(&mut self, peer: PeerId, secret: &Secret) {
        self.witness = Some(Signer { peer, signature: self.statement.sign(secret) });
    }
}
