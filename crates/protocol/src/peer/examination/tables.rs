//! What an [`Examination`] finds in the hidden documents that people's orders write to.

use super::Examination;
use crate::api::AbandonedCopy;
use crate::change::DocId;
use crate::hidden;
use crate::identity::{Key, PeerId};
use crate::naming::{ERASURES, table_of};
use driftline_text::Id;
use serde::{Deserialize, Serialize};

/// One line on a disk that is not running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldLine {
    pub(crate) id: Id,
    /// None if that disk's ledger does not know its author.
    pub author: Option<Key>,
    /// Whether that is an operator there.
    pub is_operators: bool,
    /// Whether a checkpoint has it.
    pub is_cut: bool,
    /// Without its line end.
    pub text: String,
}

/// A table's folder, or None for the fleet's table, and its lines. Those are None if it is damaged.
pub type OldLines = (Option<String>, Option<Vec<OldLine>>);

impl Examination {
    fn lines_of(&mut self, doc: DocId) -> Option<Vec<OldLine>> {
        let lines = hidden::lines(&mut self.env, &mut self.replica.documents, doc).ok()?;
        let line = |hidden::Line { id, text, .. }| {
            let author = self.ledger.as_ref().and_then(|it| it.roster().get(PeerId::author_of(id.stream)));
            let is_operators = author.is_some_and(|it| it.is_operator());
            let is_cut = self.ledger.as_ref().is_some_and(|it| it.newest().cut.contains(id));
            OldLine { id, author: author.map(|it| it.profile.key), is_operators, is_cut, text }
        };
        Some(lines.into_iter().map(line).collect())
    }

    /// The [tables](crate::api::Table) of this name.
    pub fn tables(&mut self, name: &str) -> Vec<OldLines> {
        let closings = self.replica.names.closings();
        let open = self.replica.documents.catalog.iter().filter(|(_, meta)| !closings.is_closed(&meta.identity));
        let named = open.filter_map(|(doc, meta)| {
            let (_, folder) = table_of(&meta.identity).filter(|(of, _)| *of == name)?;
            Some((doc, folder.map(String::from)))
        });
        Vec::from_iter(named).into_iter().map(|(doc, folder)| (folder, self.lines_of(doc))).collect()
    }

    /// The orders to erase a history. The text of each is its document's name. None if they are damaged.
    pub fn erasures(&mut self) -> Option<Vec<OldLine>> {
        let Some(doc) = self.replica.documents.catalog.find(self.replica.names.closings().current(ERASURES)) else {
            return Some(Vec::new());
        };
        let mut lines = self.lines_of(doc)?;
        for OldLine { text, .. } in &mut lines {
            *text = self.replica.names.name_of(text.split('\t').next().unwrap_or_default()).into();
        }
        Some(lines)
    }

    /// A copy of no document, which only says what history this disk has. None without a ledger.
    pub fn side(&self) -> Option<AbandonedCopy> {
        self.blank_copy("none")
    }
}
