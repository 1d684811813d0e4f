//! What clients ask and are told about names and the trash.

use crate::identity::PeerId;
use crate::selection::Selection;
use crate::time::Wall;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A change to the names. Each `doc` is a name or a [pinned](crate::naming::pinned) identity.
#[derive(Clone, Debug, Serialize)]
pub enum Filing {
    /// Gives a live document another name. Its own name settles a [`Collision`].
    Rename {
        /// Which one.
        doc: Arc<str>,
        /// No other live document may have this, or one that looks like it.
        to: String,
    },
    /// Renames all the documents in a folder, or none.
    MoveFolder {
        /// With or without a slash at its end.
        folder: String,
        /// The folder's new name. Empty for the top.
        to: String,
    },
    /// Moves a document to the trash, which frees its name.
    Trash {
        /// Which one.
        doc: Arc<str>,
    },
    /// The same for all the documents in a folder.
    TrashFolder {
        /// With or without a slash at its end.
        folder: String,
    },
    /// Takes a document out of the trash. If its name has been used again, it gets a suffix.
    Restore {
        /// Or a folder, with a slash at its end.
        doc: Arc<str>,
    },
    /// Operators only: has texts in the trash deleted for good.
    Empty {
        /// As for a restoration. None for all. One that has been edited in the trash goes only if it is named by itself.
        doc: Option<Arc<str>>,
        /// The [contents](Trashed::contents) that the operator was shown. An edited document with any others is refused.
        seen: Vec<u64>,
    },
    /// Takes many documents out of the trash at once. It passes over any that is not there.
    RestoreEach {
        /// Their pinned identities, of which no two may have had one name.
        docs: Vec<Arc<str>>,
    },
    /// Moves many documents to the trash at once, or none.
    TrashEach {
        /// Each name means what it does before any of them has gone.
        docs: Vec<Arc<str>>,
    },
    /// An [emptying](Filing::Empty) that passes over the documents which the operator's list of the trash did not have.
    EmptyListed {
        /// As there.
        doc: Option<Arc<str>>,
        /// As there.
        seen: Vec<u64>,
        /// The pinned identities of those that it had, each with its [contents](Trashed::contents) then.
        listed: Vec<(Arc<str>, u64)>,
    },
}

/// A document, as a client knows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Known {
    /// [Pinned](crate::naming::pinned), so it can stand for the name in any request.
    pub identity: Arc<str>,
    /// What it is called now, or was when it went to the trash.
    pub name: Arc<str>,
    /// Then that name does not lead to it.
    pub is_trashed: bool,
}

/// One line of the list of the trash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trashed {
    /// Which document.
    pub doc: Known,
    /// The peer that put it there.
    pub by: PeerId,
    /// By that peer's clock.
    pub at: Wall,
    /// Its text is not the one that that peer saw.
    pub is_edited: bool,
    /// Stands for the very characters that it has now. None if it is damaged.
    pub contents: Option<u64>,
}

/// What people who were apart have done to one document's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collision {
    /// Which document.
    pub doc: Known,
    /// What went wrong.
    pub what: Collided,
    /// The name that it would have, but for another document.
    pub wanted: Arc<str>,
    /// What each of them did. The first counts.
    pub deeds: Vec<Deed>,
}

impl Collision {
    /// As a peer with these folders lists it, if the document is in one of them or someone has meant it to be.
    /// Such a peer cannot know which names are taken in other folders.
    pub fn within(mut self, folders: &Selection) -> Option<Collision> {
        if folders.has_name(&self.doc.name) {
            return Some(self);
        }
        self.doc.name = self.wanted.clone();
        let was_meant = self.deeds.iter().filter_map(|deed| deed.name.as_ref()).any(|name| folders.has_name(name));
        (was_meant && matches!(self.what, Collided::RenamedTwice | Collided::TrashedAndKept)).then_some(self)
    }
}

/// The kinds of [`Collision`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Collided {
    /// It was given two names, and has one of them.
    RenamedTwice,
    /// One trashed it, and another renamed or restored it. It is live.
    TrashedAndKept,
    /// Another document has its name, so it shows a suffix.
    SameName,
    /// It is in the trash, with an edit that whoever put it there had not seen.
    EditedInTrash,
}

/// One peer's part in a [`Collision`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deed {
    /// Which peer.
    pub by: PeerId,
    /// By its clock.
    pub at: Wall,
    /// The name that it gave. None if it trashed the document.
    pub name: Option<Arc<str>>,
    /// It had the trash emptied of the document.
    pub is_for_good: bool,
}
