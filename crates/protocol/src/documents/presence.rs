//! What "this peer holds the document" means: the one answer that other modules go by.
//!
//! A document that is arriving lacks its base just as a damaged one does, and is fetched in the same way. They differ in all that
//! a person is told, and in what this peer can have written there.

use super::state::Parts;
use crate::api::Rejection;
use crate::change::DocId;

/// Whether this disk has a document. That its user has chosen the folder, or that the roster says so, does not make it so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It lies outside the folders that are held. This peer's version may still have the ids of its edits.
    NotHeld,
    /// Its folder has been joined, and its first base, or that of its seals, is yet to come.
    Arriving,
    /// It was here, and cannot be read until a neighbour has sent a base.
    Damaged,
    /// This disk has all of it that the held checkpoint has, which may be nothing.
    Here,
}

impl Presence {
    /// Whether this disk has had a copy since the folder was last joined.
    pub fn has_come(self) -> bool {
        match self {
            Presence::NotHeld | Presence::Arriving => false,
            Presence::Damaged | Presence::Here => true,
        }
    }

    /// For a document of a chosen folder. Whether a damaged one can be used depends on its other copies.
    pub fn require_come(self) -> Result<(), Rejection> {
        self.has_come().then_some(()).ok_or(Rejection::Joining)
    }
}

impl Parts {
    /// Of a document that the catalog has a number for.
    pub fn presence(&self, doc: DocId) -> Presence {
        let is_awaited = |doc| self.is_first_base_awaited(doc);
        let seals = || self.catalog.find(&self.identity(doc).of_seals());
        if !self.is_selected(doc) {
            Presence::NotHeld
        } else if self.holding.is_filling() && (is_awaited(doc) || seals().is_some_and(is_awaited)) {
            Presence::Arriving
        } else if self.catalog[doc].is_damaged() {
            Presence::Damaged
        } else {
            Presence::Here
        }
    }

    /// The same for any identity.
    pub fn presence_of(&self, identity: &str) -> Presence {
        match self.catalog.find(identity) {
            Some(doc) => self.presence(doc),
            None if self.holding.selection.covers(identity) => Presence::Here,
            None => Presence::NotHeld,
        }
    }
}
