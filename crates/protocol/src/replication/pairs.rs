//! Whoever wants a document wants its seals.

use crate::change::DocId;
use crate::documents::Documents;
use crate::naming::sealed_by;
use std::collections::BTreeSet;

/// The document that these seals are about. Any other document stands for itself.
pub fn wanted_as(documents: &Documents, doc: DocId) -> DocId {
    sealed_by(documents.identity(doc)).and_then(|identity| documents.catalog.find(identity)).unwrap_or(doc)
}

/// Whether it is among the `wanted`, or has the seals of one of those.
pub fn is_among(wanted: &BTreeSet<DocId>, documents: &Documents, doc: DocId) -> bool {
    wanted.contains(&wanted_as(documents, doc))
}
