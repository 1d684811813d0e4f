//! What people have done to a conflict since they could see it, by their own word. No choice may undo any of that.
//!
//! Live text does not say who deleted a character, nor whether an author had seen the conflict. So whoever edits one says so:
//! their seals are [later](super::seal::Bounds::is_later), and the mark that a delete leaves names text that still stood.

use super::seal::Seal;
use driftline_text::Version;

pub struct Since {
    /// One of the conflict's own seals is of a later edit, so its sides are not all rivals.
    pub has_a_side: bool,
    /// By later edits.
    pub added: Version,
    /// These outlasted the merge. Any that are gone were deleted by no rival.
    pub outlasted: Version,
}

impl Since {
    /// For the conflict of these `parties`, among `all` the seals of its document.
    pub fn of(parties: &[&Seal], all: &[&Seal]) -> Since {
        let marks = all.iter().filter(|seal| seal.only_marks());
        Since {
            has_a_side: parties.iter().any(|seal| seal.bounds.is_later),
            added: all.iter().filter(|seal| seal.bounds.is_later).flat_map(|seal| seal.passage.added()).collect(),
            outlasted: marks.flat_map(|seal| &seal.passage.runs).map(|run| run.ids).collect(),
        }
    }
}
