//! The documents that are tables, so that looking for a change need not go through the whole catalog.

use crate::api::{FolderMove, Protection, Revision};
use crate::change::DocId;
use crate::documents::Documents;
use crate::naming::table_of;

#[derive(Default)]
pub(super) struct KnownTables {
    docs: Vec<DocId>,
    /// How much of the catalog has been searched.
    numbers: usize,
}

impl KnownTables {
    /// Some may not exist yet, or any longer.
    pub(super) fn docs(&mut self, documents: &Documents) -> &[DocId] {
        let new = (self.numbers..documents.catalog.numbers()).map(|number| DocId(number as u32));
        self.docs.extend(new.filter(|&doc| table_of(documents.identity(doc)).is_some()));
        self.numbers = documents.catalog.numbers();
        &self.docs
    }
}

/// The table of protections as it was last read. While it is damaged here, that goes on counting.
#[derive(Default)]
pub(super) struct KnownProtections {
    pub read: Option<(DocId, Revision)>,
    pub written: Vec<Protection>,
    /// The same for the table of renames, which is read only while there is a protection.
    pub moves_read: Option<(DocId, Revision)>,
    pub moves: Vec<FolderMove>,
    /// The edition of the names by which `all` was worked out.
    pub followed: Option<u64>,
    /// With those that have followed a rename.
    pub all: Vec<Protection>,
}
