//! The list of documents, for a caller that reads them in later turns or follows their changes. It loads none of them.

use super::inspector::Inspector;
use crate::api::{Rejection, Revision};
use crate::change::DocId;
use crate::naming::pinned;
use std::hash::BuildHasher;
use std::sync::Arc;

/// One of [`Inspector::names`].
pub struct Listed {
    /// When it was listed.
    pub name: Arc<str>,
    /// Leads to the same document after any rename.
    pub identity: String,
    /// When it was listed.
    pub revision: Revision,
}

/// Differs whenever the list does, and is cheap enough to ask for after each poll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListCursor {
    /// A hash of all that decides which documents are listed, and under which names.
    pub names: u64,
    /// How many revisions all documents have had since the start.
    pub revisions: u64,
}

impl ListCursor {
    /// As the list stands now.
    pub fn of(Inspector(peer, _): &Inspector) -> ListCursor {
        let documents = &peer.replica.documents;
        let (revisions, [_, arriving]) = (documents.catalog.revisions(), documents.holding.away());
        // A document that is arriving is listed once it has got its base, or its seals have got theirs.
        let arrivals = (arriving > 0).then_some((arriving, revisions));
        let facts =
            (peer.replica.reports.run.id.0, peer.replica.names.edition(), documents.catalog.turnover(), arrivals);
        ListCursor { names: rustc_hash::FxBuildHasher.hash_one(facts), revisions }
    }
}

impl Listed {
    /// Waits as any list for a user does.
    pub fn all(inspector: &Inspector) -> Result<Vec<Listed>, Rejection> {
        let Inspector(peer, lookup) = inspector;
        inspector.may_list().map(|()| lookup.listed(peer).into_iter().map(|doc| Listed::of(inspector, doc)).collect())
    }

    /// Those that have a new revision. None if documents may have come, gone or been renamed as well.
    pub fn revised_since(inspector: &Inspector, cursor: ListCursor) -> Result<Option<Vec<Listed>>, Rejection> {
        inspector.may_list()?;
        let (Inspector(peer, lookup), now) = (inspector, ListCursor::of(inspector));
        if cursor.names != now.names || cursor.revisions > now.revisions {
            return Ok(None);
        }
        let revised = peer.replica.documents.catalog.revised_since(cursor.revisions);
        Ok(Some(revised.filter(|&doc| lookup.is_listed(peer, doc)).map(|doc| Listed::of(inspector, doc)).collect()))
    }

    fn of(Inspector(peer, lookup): &Inspector, doc: DocId) -> Listed {
        let meta = &peer.replica.documents.catalog[doc];
        Listed { name: lookup.label(peer, doc), identity: pinned(&meta.identity).into(), revision: meta.revision }
    }
}
