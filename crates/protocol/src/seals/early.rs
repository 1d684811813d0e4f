//! Seals that leave with their edits, before anyone can know whether those are late.
//!
//! A pending seal is on its author's disk alone, and that laptop may be shut before the edit has met its rival. So the seal of a
//! *correction* is published in the edit's own commit: whoever shows the garbled word has the seal that marks it. A seal for every
//! key would cost several times what the key does, so other typing is no correction. See `journal/seals-that-leave-early.md`.
//!
//! Its author is most likely in contact, and typing beside others. So an early seal is broken only if its own words are, and is
//! no rival to other changes in its sentence. If the edit proves late, the full seal follows.

use super::passage::Passage;
use super::seal::{Bounds, Demand, Seal};
use super::text::ends_word;
use driftline_text::{Span, Version};

/// In characters.
const LONGEST_WORD: u64 = 24;
const LONGEST_REPLACEMENT: u64 = 80;

/// How far a pending seal is with leaving early. The later is the further.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Early {
    /// It is no correction.
    #[default]
    No,
    /// It is one if it [changes another's text](changes_anothers_text).
    Due,
    /// A copy of it has been published.
    Sent,
}

/// Whether the edit that made `seal` has changed a number, or `replaces` a few words at once, or `goes_on` with the word of a
/// correction. One that is made in a conflict is under a mark already.
pub fn is_a_correction(seal: &Seal, replaces: bool, goes_on: bool) -> bool {
    let runs = &seal.passage.runs;
    let len: u64 = runs.iter().map(|run| run.ids.len).sum();
    let has = |test: fn(char) -> bool| runs.iter().flat_map(|run| &run.text).any(|it| it.contains(test));
    matches!(seal.demand, Demand::Words | Demand::Inserted)
        && !seal.bounds.is_later
        && match len {
            1..=LONGEST_WORD if !has(ends_word) => replaces || goes_on || has(char::is_numeric),
            1..=LONGEST_REPLACEMENT => replaces,
            _ => false,
        }
}

/// Whether the passage, with what was `deleted` from it, has any of another's text, and a checkpoint has all of that.
///
/// Of two who change one word, at least one changes another's text. Newer text may still have its typist at it.
pub fn changes_anothers_text(
    passage: &Passage,
    deleted: &Version,
    is_ours: impl Fn(Span) -> bool,
    is_cut: impl Fn(Span) -> bool,
) -> bool {
    let mut theirs =
        passage.runs.iter().map(|run| run.ids).chain(deleted.spans()).filter(|&it| !is_ours(it)).peekable();
    theirs.peek().is_some() && theirs.all(is_cut)
}

pub fn copy_of(seal: Seal) -> Seal {
    Seal { bounds: Bounds { is_early: true, ..seal.bounds }, ..seal }
}
