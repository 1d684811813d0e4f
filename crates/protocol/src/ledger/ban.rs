//! An operator's word that it is revoking some keys, for the members to act on before the council has agreed.

use super::motion::Motion;
use super::state::Ledger;
use super::warrant::Keys;
use crate::change::Index;
use crate::identity::{Key, PeerId, Secret, Signature};
use crate::store::encode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ban {
    pub by: PeerId,
    /// Tells it from the operator's earlier ones.
    pub nonce: u32,
    /// How far the operator had read. Like a motion, a ban is void once the council has decided anything for it since.
    read: Index,
    peers: Vec<PeerId>,
    signature: Signature,
}

impl Ban {
    pub fn new(ledger: &Ledger, by: PeerId, secret: &Secret, peers: Vec<PeerId>, nonce: u32) -> Ban {
        let unsigned = Ban { by, nonce, read: ledger.index(), peers, signature: Signature::default() };
        Ban { signature: secret.sign(&unsigned.words(ledger)), ..unsigned }
    }

    /// Whether the council would revoke those peers at this operator's word, and has yet to answer it.
    pub fn is_open(&self, ledger: &Ledger) -> bool {
        let motion = Motion::Revoke { peers: self.peers.clone(), reason: String::new() };
        ledger.would_hear(self.by, self.read)
            && ledger.check(self.by, self.by, &motion).is_ok()
            && !ledger.bears_out(&motion)
    }

    pub fn is_genuine(&self, ledger: &Ledger) -> bool {
        ledger.key_of(self.by).is_some_and(|key| key.has_signed(&self.words(ledger), &self.signature))
    }

    pub fn keys(&self, ledger: &Ledger) -> impl Iterator<Item = Key> {
        self.peers.iter().filter_map(|&peer| ledger.key_of(peer))
    }

    fn words(&self, ledger: &Ledger) -> Vec<u8> {
        encode(&("driftline ban", ledger.fleet(), self.nonce, self.read, Vec::from_iter(self.keys(ledger))))
    }
}
