//! What the documents that an [`Inspector`](super::Inspector) is asked about, and lists, are known by.

use super::{Peer, access};
use crate::api::Rejection;
use crate::change::DocId;
use crate::documents::Presence;
use crate::naming::Identity;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookup {
    /// As clients know them.
    ByName,
    /// As peers do. Hidden, trashed and closed ones are among them.
    ByIdentity,
}

impl Lookup {
    pub(super) fn readable(self, peer: &mut Peer, doc: &str) -> Result<DocId, Rejection> {
        match self {
            Lookup::ByName => peer.readable(doc),
            Lookup::ByIdentity => access::readable(peer, &Identity::recorded(doc)),
        }
    }

    pub(super) fn find(self, peer: &Peer, doc: &str) -> Option<DocId> {
        match self {
            Lookup::ByName => peer.replica.find(doc),
            Lookup::ByIdentity => peer.replica.documents.catalog.find(doc),
        }
    }

    pub(super) fn label(self, peer: &Peer, doc: DocId) -> Arc<str> {
        let identity = peer.replica.documents.identity(doc);
        let name = peer.replica.names.name_of(identity);
        if self == Lookup::ByIdentity || *name == **identity { identity.text() } else { name.into() }
    }

    pub(super) fn listed(self, peer: &Peer) -> Vec<DocId> {
        peer.replica.documents.catalog.docs().filter(|&doc| self.is_listed(peer, doc)).collect()
    }

    pub(super) fn is_listed(self, peer: &Peer, doc: DocId) -> bool {
        let documents = &peer.replica.documents;
        documents.catalog[doc].exists()
            && (self == Lookup::ByIdentity || peer.replica.names.is_listed(documents.identity(doc)))
            && documents.presence(doc) != Presence::Arriving
    }
}
