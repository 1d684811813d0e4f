//! The unit that is saved, sent, cut and claimed: all the edits of one client request.

use driftline_text::{Edit, Span};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A position in the ledger. A checkpoint is named by the position of its record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index(pub u64);

/// A document's number on this peer, counting from zero. Between peers, only its name counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocId(pub u32);

pub const MAX_NAME_BYTES: usize = 255;

/// The most that one change may take, plainly encoded.
pub const MAX_CHANGE_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The newest checkpoint that its author held in full for this document.
    pub basis: Index,
    /// Never empty, and their ids follow one another in one stream. An empty delete creates a document.
    pub edits: SmallVec<[Edit; 1]>,
}

impl Change {
    pub fn span(&self) -> Span {
        let (first, last) = (self.edits[0].id(), self.edits[self.edits.len() - 1].span().end());
        Span::new(first.stream, first.counter..last.counter)
    }
}
