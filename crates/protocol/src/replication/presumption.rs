//! Sparing the first subscriptions on a thin link the cut that both ends hold.
//!
//! A cut names every stream, which in a large fleet takes several packets each way, and no edit can pass before them. But
//! a site that has just lost its parent nearly always holds the same checkpoint as its next one. So the parent presumes
//! that: it names its checkpoint by a fingerprint, subscribes without the cut, and then subscribes again with it, while the
//! link has nothing else to do. A child that holds the same acts on the first, and leaves the cut out of its own. Any other
//! acts on the second. Nobody waits a round trip for a wrong guess.

use crate::catch_up::Fingerprint;
use crate::codec::encode_version;
use crate::ledger::Checkpoint;
use driftline_text::Version;

/// The checkpoint that a parent has named, and at a child's end only if the child held it too.
#[derive(Default)]
pub struct Presumption(Option<Checkpoint>);

/// Of the cut too, since ledgers that have forked may give one index to different cuts.
fn fingerprint_of(checkpoint: &Checkpoint) -> Fingerprint {
    let cut = encode_version(&checkpoint.cut, &Version::default());
    Fingerprint::of(&[&checkpoint.index.0.to_le_bytes()[..], &cut].concat())
}

impl Presumption {
    /// Returns what to tell the child.
    pub fn make(&mut self, held: &Checkpoint) -> Fingerprint {
        fingerprint_of(self.0.insert(held.clone()))
    }

    pub fn hear(&mut self, theirs: Fingerprint, held: &Checkpoint) {
        self.0 = (fingerprint_of(held) == theirs).then(|| held.clone());
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.0.as_ref()
    }
}
