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
    Insert { id: Id, anchor: Option<Id>, clock: u64, text: CompactString },
    /// Takes one id, however much it deletes. `targets` may be empty.
    Delete { id: Id, targets: SmallVec<[Span; 1]> },
}

impl Edit {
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
    pub position: usize,
    pub deleted: usize,
    pub inserted: CompactString,
}
