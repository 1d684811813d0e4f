//! The edits of a fork's other side, and where they lie in this side's text.

use crate::api::Brought;
use driftline_text::{Document, Span};
use rustc_hash::FxHashSet;

const FEWEST_RETYPED_WORDS: usize = 2;

/// One change that is to be made.
pub(super) struct Step {
    pub position: usize,
    /// Those that the inserted text had on the other side.
    pub old_ids: Vec<Span>,
    pub what: Brought,
}

/// Whether the `inserted` text has most of the `deleted` words, and several.
pub(super) fn is_retyped(deleted: &str, inserted: &str) -> bool {
    let words = FxHashSet::from_iter(inserted.split_whitespace());
    let (kept, gone): (Vec<_>, Vec<_>) = deleted.split_whitespace().partition(|word| words.contains(word));
    kept.len() >= FEWEST_RETYPED_WORDS.max(gone.len())
}

/// Numbers the places between the passages that both sides show, and says in which a step lies.
pub(super) fn gaps(ours: &Document, runs: &[Span]) -> impl Fn(&Step) -> usize {
    let mut shared = Vec::from_iter(runs.iter().flat_map(|&ids| ours.stretches_of(ids)).map(|it| it.start));
    shared.sort_unstable();
    move |step| shared.partition_point(|&start| start < step.position)
}
