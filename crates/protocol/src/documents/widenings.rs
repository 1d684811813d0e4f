//! The state of a [widening](super::widening).

use super::summaries::{Row, Walk};
use crate::change::{DocId, Index};
use driftline_text::Version;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

/// Held by whoever waits for one.
#[derive(Default)]
pub struct Ticket(pub(super) Arc<AtomicBool>);

impl Ticket {
    /// Whether there is no more to wait for.
    pub fn is_done(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

pub(super) struct Widening {
    pub doc: DocId,
    /// None if no more changes are expected from the same absence.
    pub basis: Option<Index>,
    pub anchors: Version,
    pub is_done: Weak<AtomicBool>,
    pub beginnings: u32,
    /// With the layout of the segments on which it began.
    pub under_way: Option<((Row, Vec<u32>), Stage, Walk)>,
}

/// What its walk is for.
pub(super) enum Stage {
    /// Whether the summary of all the segments has the anchors already.
    Checking,
    /// The characters that were live at the basis.
    FindingTheLive,
    /// Those are known, and the ids of the segment after it are not.
    FindingTheNext(Version),
    Summarising,
}
