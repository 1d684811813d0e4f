//! What a laptop has done to a document, in a form in which that can be done again under other ids.

use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use serde::{Deserialize, Serialize};

/// One edit of a saved change. It is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SavedEdit {
    Insert(SavedInsert),
    /// Its id, and its targets.
    Delete(Id, Vec<Span>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedInsert {
    pub id: Id,
    pub text: String,
    /// The character that it was typed after. None is the start of the text.
    pub left: Option<Id>,
    /// The one that it was typed before, if that is known.
    pub right: Option<Id>,
    /// It is known to have been typed at the end of the text.
    pub is_last: bool,
    /// If it restored an earlier text: the last edit of each stream that the document had by then.
    pub restored_after: Option<Vec<Id>>,
}

impl SavedInsert {
    pub fn span(&self) -> Span {
        Span { start: self.id, len: self.text.chars().count() as u64 }
    }
}

impl SavedEdit {
    pub fn span(&self) -> Span {
        match self {
            SavedEdit::Insert(insert) => insert.span(),
            SavedEdit::Delete(id, _) => (*id).into(),
        }
    }

    pub fn as_insert(&self) -> Option<&SavedInsert> {
        if let SavedEdit::Insert(insert) = self { Some(insert) } else { None }
    }

    pub fn targets(&self) -> &[Span] {
        if let SavedEdit::Delete(_, targets) = self { targets } else { &[] }
    }

    /// The earlier edits that it rests on.
    pub fn names(&self) -> impl Iterator<Item = Span> {
        let around = self
            .as_insert()
            .into_iter()
            .flat_map(|it| it.left.iter().chain(&it.right).chain(it.restored_after.iter().flatten()));
        around.map(|&id| Span::from(id)).chain(self.targets().iter().copied())
    }

    pub fn for_each_id(&mut self, change: impl Fn(&mut Id)) {
        match self {
            SavedEdit::Insert(SavedInsert { id, left, right, restored_after, .. }) => {
                [id].into_iter().chain(left).chain(right).chain(restored_after.iter_mut().flatten()).for_each(change)
            }
            SavedEdit::Delete(id, targets) => targets.iter_mut().map(|it| &mut it.start).chain([id]).for_each(change),
        }
    }
}

/// One laptop's changes to one document.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedChanges {
    /// Oldest first.
    pub changes: Vec<Vec<SavedEdit>>,
    /// Anybody's deletes, as far as they are known, each with some of its targets.
    pub deletes: Vec<(Id, Span)>,
    /// The ids that it used before its record begins.
    #[serde(with = "crate::ledger::packed")]
    pub unrecorded: Version,
}

/// A rename, a trashing, or a return from the trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filed {
    /// An id of its line in the names.
    pub line: Id,
    pub name: String,
    pub is_trashed: bool,
}

/// An open conflict, apart from its seals. It is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    /// Those of its text.
    pub ids: Vec<Span>,
    /// Each as its author, its wording, and whether that is partial.
    pub sides: Vec<(Option<PeerId>, String, bool)>,
}
