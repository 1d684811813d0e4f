//! The list of documents, for a caller that reads them in later turns.

use super::inspector::Inspector;
use crate::api::Rejection;
use crate::naming::pinned;
use std::sync::Arc;

/// One of [`Inspector::names`].
pub struct Listed {
    /// When it was listed.
    pub name: Arc<str>,
    /// Leads to the same document after any rename.
    pub identity: String,
}

impl Listed {
    /// Waits as any list for a user does.
    pub fn all(inspector: &Inspector) -> Result<Vec<Listed>, Rejection> {
        let Inspector(peer, lookup) = inspector;
        let identity = |doc| pinned(peer.replica.documents.identity(doc)).into();
        let listed = |doc| Listed { name: lookup.label(peer, doc), identity: identity(doc) };
        inspector.may_list().map(|()| lookup.listed(peer).into_iter().map(listed).collect())
    }
}
