//! What replicas tell each other, and what they tell an editor.

use crate::{Id, Span};
use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An edit as it travels: by id, never by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Character `n` of `text` gets the id `id.plus(n)` and the key `(clock + n, id.stream)`. The first goes right of
    /// `anchor` (the start, if none), past every item with a greater key.
    Insert {
        /// Of its first character.
        id: Id,
        /// The character that it was typed after.
        anchor: Option<Id>,
        /// A Lamport clock, which orders inserts that have the same anchor.
        clock: u64,
        /// Never empty.
        text: CompactString,
    },
    /// Takes one id, however much it deletes. `targets` may be empty.
    Delete {
        /// Its own.
        id: Id,
        /// The characters that it removes.
        targets: SmallVec<[Span; 1]>,
    },
}

impl Edit {
    /// Its first id.
    pub fn id(&self) -> Id {
        match self {
            Edit::Insert { id, .. } | Edit::Delete { id, .. } => *id,
        }
    }

    /// The ids that this edit uses up.
    pub fn span(&self) -> Span {
        match self {
            Edit::Insert { id, text, .. } => Span { start: *id, len: text.chars().count() as u64 },
            Edit::Delete { id, .. } => (*id).into(),
        }
    }

    /// The items that must be there before this edit can be applied.
    pub fn names(&self) -> impl Iterator<Item = Span> + '_ {
        let (anchor, targets) = match self {
            Edit::Insert { anchor, .. } => (*anchor, &[][..]),
            Edit::Delete { targets, .. } => (None, &targets[..]),
        };
        anchor.map(Span::from).into_iter().chain(targets.iter().copied())
    }
}

/// A change to the visible text, in code points. In a list, each refers to the text that the one before it left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    /// Where the change begins.
    pub position: usize,
    /// How many characters go from there.
    pub deleted: usize,
    /// What takes their place.
    pub inserted: CompactString,
}
