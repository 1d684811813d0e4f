//! The unit that is saved, sent, cut and claimed: all the edits of one client request.

use driftline_text::{Document, Edit, Span, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A position in the ledger. A checkpoint is named by the position of its record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index(pub u64);

/// A document's number on this peer, counting from zero. Between peers, only its name counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocId(pub u32);

/// The longest that a document's name may be.
pub const MAX_NAME_BYTES: usize = 255;

/// Whether a document may be called this.
pub fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.chars().any(char::is_control)
}

/// What each edit, and each target of a delete, counts for in memory.
pub const EDIT_BYTES: u64 = 96;
/// See [`EDIT_BYTES`].
pub const TARGET_BYTES: u64 = 24;

/// The highest clock that a base may have, or a change leap to, for a peer that has read the ledger this far.
///
/// An insert needs a clock above all that it has seen, so one absurd clock would end all typing in its document. No
/// fixed limit can prevent that, since a clock right at the limit does the same. This one is beyond the reach of honest
/// typing, and rises with every entry. A receiver has read as far as its sender, so it takes whatever the sender took.
pub fn highest_clock(read: Index) -> u64 {
    read.0.saturating_mul(1 << 24).saturating_add(1 << 48)
}

/// The highest that typing may reach from there, a step for each character. So a leap leaves room to type.
///
/// A checkpoint that has such a change is a later entry, so its base is within [`highest_clock`] again.
pub fn highest_typed_clock(read: Index) -> u64 {
    highest_clock(Index(read.0.saturating_add(1)))
}

/// The edits of one client request, to one document. They are applied, and withdrawn, all together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The newest checkpoint that its author held in full for this document.
    pub basis: Index,
    /// Never empty, and their ids follow one another in one stream. An empty delete creates a document.
    pub edits: SmallVec<[Edit; 1]>,
}

impl Change {
    /// The ids of all its edits.
    pub fn span(&self) -> Span {
        let (first, last) = (self.edits[0].id(), self.edits[self.edits.len() - 1].span().end());
        Span::new(first.stream, first.counter..last.counter)
    }

    /// Whether it adds any text.
    pub(crate) fn inserts(&self) -> bool {
        self.edits.iter().any(|edit| matches!(edit, Edit::Insert { .. }))
    }

    /// The characters that it deletes.
    pub(crate) fn targets(&self) -> impl Iterator<Item = Span> {
        self.edits.iter().filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names)
    }

    /// Those that it inserts, deletes or is anchored at.
    pub(crate) fn characters(&self) -> impl Iterator<Item = Span> {
        let inserts = self.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
        inserts.map(Edit::span).chain(self.edits.iter().flat_map(Edit::names))
    }

    /// Changes are journalled unread, so garbage from a member shows only here. Every peer skips it alike.
    pub(crate) fn apply_to(&self, document: &mut Document) {
        for edit in &self.edits {
            let _garbage = document.apply(edit);
        }
    }

    /// Adds it to the `hidden` if it needs one of those, or a marker that this preview lacks. Says whether it did.
    pub(crate) fn hide_unless_it_fits(&self, preview: &Document, hidden: &mut Version) -> bool {
        let span = self.span();
        let made_here = |named: Span| named.start.stream == span.start.stream && named.start >= span.start;
        let can_apply = |edit: &Edit| match edit {
            Edit::Insert { anchor, .. } => {
                anchor.is_none_or(|id| made_here(id.into()) || preview.position_of(id).is_some())
            }
            Edit::Delete { .. } => !edit.names().any(|target| hidden.touches(target)),
        };
        let must_hide = hidden.has_stream(span.start.stream) || !self.edits.iter().all(can_apply);
        if must_hide {
            hidden.insert(span);
        }
        must_hide
    }

    /// The highest clock of any character that it inserts.
    pub fn clock(&self) -> u64 {
        let last = |edit: &Edit| match edit {
            Edit::Insert { clock, .. } => clock + edit.span().len - 1,
            Edit::Delete { .. } => 0,
        };
        self.edits.iter().map(last).max().unwrap_or(0)
    }

    /// What it takes in memory, with its document's name. That is the same however it was coded.
    pub fn unpacked_bytes(&self) -> u64 {
        self.weigh(|_| 1)
    }

    /// The same among the changes of one document, which need no name.
    pub(crate) fn nameless_bytes(&self) -> u64 {
        self.unpacked_bytes() - MAX_NAME_BYTES as u64
    }

    /// The most that it can come to take. Issued again, a delete leaves out the targets that never reached the fleet,
    /// which at worst are every other character.
    pub(crate) fn most_unpacked_bytes(&self) -> u64 {
        self.weigh(|target| target.len.div_ceil(2))
    }

    fn weigh(&self, pieces_of: impl Fn(&Span) -> u64) -> u64 {
        let contents = |edit: &Edit| match edit {
            Edit::Insert { text, .. } => text.len() as u64,
            Edit::Delete { targets, .. } => TARGET_BYTES * targets.iter().map(&pieces_of).sum::<u64>(),
        };
        MAX_NAME_BYTES as u64 + self.edits.iter().map(|edit| EDIT_BYTES + contents(edit)).sum::<u64>()
    }
}
