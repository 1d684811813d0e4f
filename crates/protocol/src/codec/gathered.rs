//! Changes that wait to be coded until their batch leaves.
//!
//! A hub's coders do not fit in the processor's caches, so to code one change for one child is mostly to wait for memory, about ten
//! times in a row. With a whole batch at hand, the coder can ask for all of that at once.

use crate::change::{Change, DocId};
use std::sync::Arc;

/// A change that waits to be coded. One copy serves all the links.
#[derive(Clone)]
pub struct Uncoded {
    /// Its document.
    pub doc: DocId,
    /// That document's identity.
    pub name: Arc<str>,
    /// The change itself.
    pub change: Change,
}

#[derive(Clone, Default)]
pub(super) struct Gathered {
    pub changes: Vec<Arc<Uncoded>>,
    /// Roughly what they will take.
    pub bytes: usize,
}
