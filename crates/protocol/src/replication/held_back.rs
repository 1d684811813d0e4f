//! Knowing that a metered link may be holding back edits to a document.
//!
//! The parent of a metered site sends the documents that nobody there has open only with its next packet, which may be half
//! a minute off. So those are as current as the open ones just after a packet has come, and not otherwise. The gateway
//! sees that for itself, and tells its mates in a [`Backlog`](super::backlog::Backlog).

use crate::change::DocId;
use std::collections::BTreeSet;
use std::time::Duration;

/// For so long after the parent's last packet, no document is further behind than an open one may be.
pub const CURRENT_FOR: Duration = Duration::from_secs(5);

/// For the link to this peer's parent.
#[derive(Default)]
pub struct HeldBack {
    is_so: bool,
    /// Those that have come to be wanted since it has been so. The parent may not have heard of that yet.
    newly_wanted: BTreeSet<DocId>,
}

impl HeldBack {
    pub fn is_so(&self) -> bool {
        self.is_so
    }

    pub fn set(&mut self, is_so: bool) {
        self.is_so = is_so;
        if !is_so {
            self.newly_wanted.clear();
        }
    }

    pub fn note_wanted(&mut self, doc: DocId) {
        self.newly_wanted.extend(self.is_so.then_some(doc));
    }

    pub fn touches(&self, doc: DocId, is_wanted: bool) -> bool {
        self.is_so && (!is_wanted || self.newly_wanted.contains(&doc))
    }
}
