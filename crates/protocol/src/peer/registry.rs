//! Questions about names and the trash.

use super::Peer;
use super::inspector::Inspector;
use super::replica::Replica;
use crate::api::{Collision, Known, Trashed};
use crate::documents::look_at;
use crate::identity::PeerId;
use crate::names::{collisions, trash};
use crate::naming::NAMES_LABEL;
use driftline_text::Span;

impl Peer {
    /// Whether a request to create this document would find it.
    pub fn has_document(&self, doc: &str) -> bool {
        self.replica.find(doc).is_some_and(|doc| self.replica.documents.catalog[doc].exists())
    }
}

impl Inspector<'_> {
    /// The document that a name or an identity leads to now.
    pub fn known(&self, doc: &str) -> Option<Known> {
        let replica = &self.0.replica;
        Some(replica.names.known(replica.documents.identity(replica.find(doc)?)))
    }

    /// What to call the document of a report or a loss before a person.
    pub fn name_of(&self, identity: &str) -> String {
        self.0.replica.names.name_of(identity).into()
    }
}

/// The part of an [`Inspector`] that tells of the trash, of collisions, and of what may be given up.
pub struct Registry<'a>(&'a mut Peer);

impl<'a> Registry<'a> {
    /// It shows nothing that is not on disk, like the inspector itself.
    pub fn of(inspector: &'a mut Inspector) -> Registry<'a> {
        Registry(inspector.0)
    }

    /// The last to be put there first. It loads each document that has changed since the last call.
    pub fn trash(&mut self) -> Vec<Trashed> {
        let Replica { documents, names, .. } = &mut self.0.replica;
        trash::list(&mut self.0.env, documents, names, |_| true).into_iter().map(|(_, it)| it).collect()
    }

    /// The documents that one of these peers has emptied the trash of.
    pub fn emptied_by(&mut self, peers: &[PeerId]) -> Vec<Known> {
        let Replica { documents, names, .. } = &mut self.0.replica;
        trash::emptied_by(&mut self.0.env, documents, names, peers)
    }

    /// What people who were apart have done to names, until someone settles it.
    pub fn collisions(&mut self) -> Vec<Collision> {
        let Replica { documents, names, .. } = &mut self.0.replica;
        collisions::list(&mut self.0.env, documents, names)
    }

    /// Whether text that this peer has put into the document with that identity could leave it now, and has yet to.
    pub fn is_unsent(&mut self, identity: &str) -> bool {
        let (documents, links) = (&self.0.replica.documents, &self.0.links);
        let has_left = |ids: Span| {
            documents.progress.newest().cut.covers(ids) || links.iter().any(|it| !it.local && it.has_delivered(ids))
        };
        let tips =
            documents.catalog.find(identity).into_iter().flat_map(|doc| documents.catalog[doc].journal.tips.iter());
        !self.0.is_alone() && tips.map(|&tip| Span::from(tip)).any(|tip| documents.is_ours(tip) && !has_left(tip))
    }

    /// Whether the document or its seals are damaged here. It reads both, since damage is only known then.
    pub fn is_damaged(&mut self, doc: &str) -> bool {
        let found = self.0.replica.find(doc);
        let Replica { documents, names, .. } = &mut self.0.replica;
        let hidden = match found {
            _ if super::filing::damaged_under(documents, names, doc).is_some() => return true,
            Some(found) if documents.catalog[found].exists() => documents.identity(found).of_seals(),
            _ if doc != NAMES_LABEL => return false,
            _ if names.require_readable().is_err() => return true,
            _ => names.identity(),
        };
        found
            .into_iter()
            .chain(documents.catalog.find(&hidden))
            .any(|doc| look_at(&mut self.0.env, documents, doc, |_| ()).is_err() || documents.catalog[doc].is_damaged())
    }
}
