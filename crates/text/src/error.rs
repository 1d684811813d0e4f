//! Why a call was refused. A refused call changes nothing.

use crate::Id;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("position {position} is past the end of the text, which is {len} long")]
    OutOfRange { position: usize, len: usize },
    #[error("UTF-16 offset {0} falls inside a character")]
    InsideCharacter(usize),
    #[error("an insert needs some text, and a key above the lowest")]
    InvalidInsert,
    #[error("the anchor {0:?} is not in the document")]
    UnknownAnchor(Id),
    #[error("the target {0:?} is not in the document")]
    UnknownTarget(Id),
    #[error("the document already has {0:?}, or something later of its stream")]
    IdInUse(Id),
    #[error("{0:?} is older than what has been purged, so it is a duplicate or dead")]
    Stale(Id),
    #[error("a counter, a key or the document would be too large")]
    TooLarge,
    #[error("the deleted text of {0:?} was not saved")]
    NoUndo(Id),
    #[error("the bytes are damaged: {0}")]
    Corrupt(&'static str),
    #[error("format {0} is not one that this version reads")]
    UnknownFormat(u8),
    #[error("the delta was made for another state of the document")]
    Mismatch,
}
