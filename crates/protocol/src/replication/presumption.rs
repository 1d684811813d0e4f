//! Sparing the first subscriptions on a thin link the cut that both ends hold.
//!
//! A cut names every stream, which in a large fleet takes several packets each way, and no edit can pass before them. But
//! a site that has just lost its parent nearly always holds the same checkpoint as its next one. So the parent presumes
//! that: it subscribes with only a fingerprint of its checkpoint, and then again with the cut, while the link has nothing
//! else to do. A child that holds the same acts on the first, and puts that fingerprint in its own. Any other acts on the
//! second. Nobody waits a round trip for a wrong guess.
//!
//! Between two removed peers neither is the parent, so both presume, perhaps of different checkpoints.

use crate::catch_up::Fingerprint;
use crate::ledger::Checkpoint;

/// The checkpoint that this end has named by its fingerprint, or has recognised by that.
#[derive(Default)]
pub struct Presumption(Option<(Fingerprint, Checkpoint)>);

/// Of the cut too, since ledgers that have forked may give one index to different cuts.
fn fingerprint(checkpoint: &Checkpoint) -> Fingerprint {
    Fingerprint::of(&[&checkpoint.index.0.to_le_bytes()[..], &checkpoint.cut.digest()].concat())
}

impl Presumption {
    /// Returns what to tell the child.
    pub fn make(&mut self, held: &Checkpoint) -> Fingerprint {
        self.0.insert((fingerprint(held), held.clone())).0
    }

    /// The checkpoint that the neighbour means, if it is the presumed one or the one that is `held` here.
    pub fn resolve(&mut self, theirs: Fingerprint, held: &Checkpoint) -> Option<Checkpoint> {
        if self.0.as_ref().is_none_or(|(ours, _)| *ours != theirs) {
            self.0 = Some(((fingerprint(held) == theirs).then_some(theirs)?, held.clone()));
        }
        self.0.as_ref().map(|(_, checkpoint)| checkpoint.clone())
    }

    /// None unless this is the presumed checkpoint.
    pub fn fingerprint_of(&self, checkpoint: &Checkpoint) -> Option<Fingerprint> {
        self.0.as_ref().filter(|(_, presumed)| presumed == checkpoint).map(|&(fingerprint, _)| fingerprint)
    }
}
