//! Proof, from a change itself, that its author had not seen an edit of this peer's.
//!
//! A link that seems to be up may be dead, or may hold changes back. So being in contact does not make two edits live typing.

use crate::change::Change;
use driftline_text::{Edit, Version};

/// In characters.
pub const A_WORD: u64 = 10;

/// How another's change has met an edit. The later is the worse.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Crossing {
    #[default]
    Unproved,
    /// It was made without seeing that.
    Blind,
    /// It has also typed among characters that were deleted.
    Inside,
    /// It has also deleted some of the same characters.
    SameText,
}

/// What the edits of one pending seal have done, of which nobody who had seen them could be unaware.
#[derive(Clone, Default)]
pub struct Trace {
    deleted: Version,
    /// The highest of their inserts.
    clock: Option<u64>,
    most_at_once: u64,
}

impl Trace {
    pub fn add(&mut self, own: &Change) {
        self.deleted.extend(own.targets());
        self.most_at_once = self.most_at_once.max(own.targets().map(|ids| ids.len).sum());
        self.clock = self.clock.max(own.inserts().then(|| own.clock()));
    }

    pub fn merge(&mut self, other: &Trace) {
        self.deleted.merge(&other.deleted);
        self.clock = self.clock.max(other.clock);
        self.most_at_once = self.most_at_once.max(other.most_at_once);
    }

    /// Whether one of them has deleted more than a word, as no typing does.
    pub fn is_large(&self) -> bool {
        self.most_at_once > A_WORD
    }

    /// An edit names only live characters. An insert passes every clock that it has seen, unless it types on from its author's own.
    pub fn crossing(&self, theirs: &Change) -> Crossing {
        let of_edit = |edit: &Edit| match (edit, edit.names().any(|ids| self.deleted.touches(ids))) {
            (Edit::Delete { .. }, true) => Crossing::SameText,
            (_, true) => Crossing::Inside,
            (Edit::Insert { id, anchor, clock, .. }, _)
                if anchor.is_none_or(|it| it.stream != id.stream) && Some(*clock) <= self.clock =>
            {
                Crossing::Blind
            }
            _ => Crossing::Unproved,
        };
        theirs.edits.iter().map(of_edit).max().unwrap_or_default()
    }
}
