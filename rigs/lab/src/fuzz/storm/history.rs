//! Reading a document's history, restoring an earlier text, and erasing.

use super::Storm;
use driftline_protocol::naming::pinned;
use rand::Rng;
use rand::seq::IndexedRandom;

impl Storm {
    /// On a peer that is cut off, as often as not.
    pub(super) fn use_history(&mut self, peer: usize) {
        let peer = self.adrift.choose(&mut self.rng).copied().filter(|_| self.rng.random()).unwrap_or(peer);
        let doc = self.documents.choose(&mut self.rng).expect("not empty");
        let (what, is_done) = match self.rng.random_range(0..8) {
            0 => ("fuzz: history erased", self.fleet.erase_history(peer, &pinned(doc))),
            1..4 => ("fuzz: history read", self.fleet.read_history(peer, &pinned(doc))),
            _ => ("fuzz: version restored", self.writers.restore(&mut self.rng, &mut self.fleet, peer, doc)),
        };
        *self.counts.entry(what).or_default() += u64::from(is_done);
    }
}
