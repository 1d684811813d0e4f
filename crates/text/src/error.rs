//! Why a call was refused. A refused call changes nothing.

use crate::Id;

/// Why a call was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A position lies beyond the text.
    #[error("position {position} is past the end of the text, which is {len} long")]
    OutOfRange {
        /// The one that was asked for.
        position: usize,
        /// Of the text.
        len: usize,
    },
    /// A UTF-16 offset lies between the two halves of a surrogate pair.
    #[error("UTF-16 offset {0} falls inside a character")]
    InsideCharacter(usize),
    /// An insert is empty, or its clock is zero.
    #[error("an insert needs some text, and a key above the lowest")]
    InvalidInsert,
    /// An insert came before the character that it follows, or after that was purged.
    #[error("the anchor {0:?} is not in the document")]
    UnknownAnchor(Id),
    /// A delete came before a character that it removes, or after that was purged.
    #[error("the target {0:?} is not in the document")]
    UnknownTarget(Id),
    /// An edit would take an id that its stream has already passed.
    #[error("the document already has {0:?}, or something later of its stream")]
    IdInUse(Id),
    /// An insert comes from before the last purge, of a stream that the document no longer knows.
    #[error("{0:?} is older than what has been purged, so it is a duplicate or dead")]
    Stale(Id),
    /// An edit would pass one of the limits in `docs/text.md`.
    #[error("a counter, a key or the document would be too large")]
    TooLarge,
    /// A withdrawal would bring back a character that its [`Undo`](crate::Undo) lacks.
    #[error("the deleted text of {0:?} was not saved")]
    NoUndo(Id),
    /// A snapshot, a delta or an edit cannot be read.
    #[error("the bytes are damaged: {0}")]
    Corrupt(&'static str),
    /// A snapshot was written by another version of this crate.
    #[error("format {0} is not one that this version reads")]
    UnknownFormat(u8),
    /// A delta can be read, but does not fit this document or these versions.
    #[error("the delta was made for another state of the document")]
    Mismatch,
}
