//! A document's text for someone who reads many, such as a search.
//!
//! Nearly all the work of reading is unpacking the base and replaying the journal. That needs nothing but their bytes, so
//! the peer hands those over and goes back to its edits.

use super::read::look_at;
use crate::api::Rejection;
use crate::change::{DocId, Index};
use crate::codec::JournalReader;
use crate::documents::{Documents, Visible};
use crate::env::Env;
use crate::store::{Kind, Store};
use driftline_text::Document;

/// What a read would have given when this was taken. It can go to any thread.
pub struct Transcript(Source);

enum Source {
    Text(String),
    Stored { base: Option<Vec<u8>>, journal: Vec<u8> },
}

impl Transcript {
    pub(crate) fn of(env: &mut Env, documents: &mut Documents, doc: DocId) -> Result<Transcript, Rejection> {
        match as_stored(&mut env.store, documents, doc) {
            Some(stored) => Ok(Transcript(stored)),
            None => look_at(env, documents, doc, |document| Transcript(Source::Text(document.text()))),
        }
    }

    /// What it takes in memory.
    pub fn bytes(&self) -> usize {
        match &self.0 {
            Source::Text(text) => text.len(),
            Source::Stored { base, journal } => base.as_ref().map_or(0, Vec::len) + journal.len(),
        }
    }

    /// Does the work of reading. Fails if the bytes turn out to be damaged.
    pub fn into_text(self) -> Result<String, Rejection> {
        let (base, journal) = match self.0 {
            Source::Text(text) => return Ok(text),
            Source::Stored { base, journal } => (base, journal),
        };
        let base = base.map(Document::from_own_snapshot).transpose();
        let (mut document, mut rest) = (base.map_err(|_| Rejection::Damaged)?.unwrap_or_default(), &journal[..]);
        let mut reader = JournalReader::default();
        while !rest.is_empty() {
            let change = reader.take(&mut rest).ok().flatten().and_then(|record| record.read().ok());
            change.ok_or(Rejection::Damaged)?.apply_to(&mut document);
        }
        Ok(document.text())
    }
}

/// None if there is a view, if the user sees something other than base and journal, if those are large, or if the base is damaged.
fn as_stored(store: &mut Store, documents: &Documents, doc: DocId) -> Option<Source> {
    let meta = &documents.catalog[doc];
    if documents.views.get(doc).is_some()
        || meta.is_damaged()
        || documents.catalog[doc].has_summaries()
        || documents.visible(doc) != Visible::Base
    {
        return None;
    }
    let has_base = meta.base.at > Index(0);
    let base = if has_base { Some(store.try_read(Kind::Base.slot(doc.0)).ok()??.into_owned()) } else { None };
    Some(Source::Stored { base, journal: store.read(Kind::Journal.slot(doc.0)).unwrap_or_default() })
}
