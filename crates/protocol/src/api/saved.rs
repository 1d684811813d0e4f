//! What a laptop has done to a document, in a form in which that can be done again under other ids.

use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use serde::{Deserialize, Serialize};

/// One change. It is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedChange {
    /// The last edit of each other stream that the document had by then, but for those that an earlier change has here.
    pub seen: Vec<Id>,
    pub edits: Vec<SavedEdit>,
}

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
    /// The characters that an erasure has taken. The text has spaces in their place.
    pub erased: Vec<Span>,
    /// The runs that stood before it, the nearest first. It has none at the start of the text.
    pub left: Vec<Span>,
    /// Those that stood after it, as far as they are known.
    pub right: Vec<Span>,
    /// It is known to have been typed at the end of the text.
    pub is_last: bool,
    /// It restored an earlier text.
    pub is_restore: bool,
}

impl SavedInsert {
    pub fn span(&self) -> Span {
        Span { start: self.id, len: self.text.chars().count() as u64 }
    }

    /// Returns whether that took any more.
    pub fn erase_all_but(&mut self, standing: &Version) -> bool {
        let (before, mut erased) =
            (Version::from(self.erased.clone()), Version::from_iter([self.span()]).without(standing));
        erased.merge(&before);
        let blank = |(at, it)| if erased.contains(self.id.plus(at)) { ' ' } else { it };
        (self.text, self.erased) = ((0..).zip(self.text.chars()).map(blank).collect(), erased.spans().collect());
        erased != before
    }
}

impl SavedChange {
    /// The earlier edits that it rests on.
    pub fn names(&self) -> impl Iterator<Item = Span> {
        let around = self.edits.iter().filter_map(SavedEdit::as_insert).flat_map(|it| it.left.iter().chain(&it.right));
        let targets = self.edits.iter().flat_map(SavedEdit::targets);
        self.seen.iter().map(|&id| id.into()).chain(around.chain(targets).copied())
    }

    pub fn for_each_id(&mut self, change: impl Fn(&mut Id)) {
        self.seen.iter_mut().for_each(&change);
        for edit in &mut self.edits {
            let (id, lists) = match edit {
                SavedEdit::Insert(SavedInsert { id, erased, left, right, .. }) => (id, vec![erased, left, right]),
                SavedEdit::Delete(id, targets) => (id, vec![targets]),
            };
            lists.into_iter().flatten().map(|ids| &mut ids.start).chain([id]).for_each(&change);
        }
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
}

/// One laptop's changes to one document.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedChanges {
    /// Oldest first.
    pub changes: Vec<SavedChange>,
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
    /// Those of the edits that have raised it. They may be deletes, which leave none of its text.
    pub edits: Vec<Id>,
    /// Each as its author, its wording, and whether that is partial.
    pub sides: Vec<(Option<PeerId>, String, bool)>,
}

impl Mark {
    /// Its text and its edits.
    pub fn named(&self) -> impl Iterator<Item = Span> {
        self.ids.iter().copied().chain(self.edits.iter().map(|&id| id.into()))
    }
}
