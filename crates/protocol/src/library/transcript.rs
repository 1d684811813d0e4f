//! A document's text for someone who reads many, such as a search.
//!
//! Nearly all the work of reading is unpacking the base and replaying the journal. That needs nothing but their bytes, so
//! the peer hands those over and goes back to its edits.

use super::Library;
use super::base::apply;
use crate::api::Rejection;
use crate::change::{DocId, Index};
use crate::codec::JournalReader;
use crate::store::Kind;
use driftline_text::Document;

/// What a read would have given when this was taken. It can go to any thread.
pub struct Transcript(Form);

enum Form {
    Text(String),
    Stored { base: Option<Vec<u8>>, journal: Vec<u8> },
}

impl Transcript {
    pub fn bytes(&self) -> usize {
        match &self.0 {
            Form::Text(text) => text.len(),
            Form::Stored { base, journal } => base.as_ref().map_or(0, Vec::len) + journal.len(),
        }
    }

    pub fn into_text(self) -> Result<String, Rejection> {
        let (base, journal) = match self.0 {
            Form::Text(text) => return Ok(text),
            Form::Stored { base, journal } => (base, journal),
        };
        let base = base.map(Document::from_own_snapshot).transpose();
        let (mut document, mut rest) = (base.map_err(|_| Rejection::Damaged)?.unwrap_or_default(), &journal[..]);
        let mut reader = JournalReader::default();
        while !rest.is_empty() {
            let change = reader.take(&mut rest).ok().flatten().and_then(|record| record.read().ok());
            apply(&mut document, &change.ok_or(Rejection::Damaged)?);
        }
        Ok(document.text())
    }
}

impl Library {
    pub fn transcript(&mut self, doc: DocId) -> Result<Transcript, Rejection> {
        self.as_stored(doc).map_or_else(|| self.peek(doc).map(Form::Text), Ok).map(Transcript)
    }

    /// None if there is a view, if the user sees something other than base and journal, or if the base is damaged.
    fn as_stored(&mut self, doc: DocId) -> Option<Form> {
        if self.entry(doc).view.is_some()
            || self.is_damaged(doc)
            || self.shows_old_copy(doc)
            || self.preview(doc).is_some()
        {
            return None;
        }
        let has_base = self.entry(doc).base.at > Index(0);
        let base = if has_base { Some(self.store.try_read(Kind::Base.slot(doc.0)).ok()??.into_owned()) } else { None };
        Some(Form::Stored { base, journal: self.store.read(Kind::Journal.slot(doc.0)).unwrap_or_default() })
    }
}
