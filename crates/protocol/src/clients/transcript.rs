//! A document's text for someone who reads many, such as a search.
//!
//! Nearly all the work of reading is unpacking the base and replaying the journal. That needs nothing but their bytes, so
//! the peer hands those over and goes back to its edits.

use super::read::look_at;
use crate::api::Rejection;
use crate::change::{DocId, Index};
use crate::codec::JournalReader;
use crate::documents::packing::stored_snapshot;
use crate::documents::{Documents, Renumberings, has_many_deletes, journal};
use crate::env::Env;
use crate::store::Kind;
use driftline_text::{Document, Id, Span};

/// What a read would have given when this was taken. It can go to any thread.
pub struct Transcript(Source, Renumberings);

enum Source {
    Text(String, Vec<Span>),
    Stored { base: Option<Vec<u8>>, journal: Vec<u8> },
}

impl Transcript {
    pub(crate) fn of(env: &mut Env, documents: &mut Documents, doc: DocId) -> Result<Transcript, Rejection> {
        let source = match as_stored(env, documents, doc) {
            Some(stored) => stored,
            None => look_at(env, documents, doc, |it| Source::Text(it.text(), it.runs(0..it.len())))?,
        };
        Ok(Transcript(source, documents.renumberings.clone()))
    }

    /// What it takes in memory.
    pub fn bytes(&self) -> usize {
        match &self.0 {
            Source::Text(text, runs) => text.len() + size_of_val(&runs[..]),
            Source::Stored { base, journal } => base.as_ref().map_or(0, Vec::len) + journal.len(),
        }
    }

    /// Does the work of reading. Fails if the bytes turn out to be damaged.
    pub fn into_text(self) -> Result<String, Rejection> {
        self.read().map(|reading| reading.text)
    }

    /// The same, for someone who wants ids too.
    pub fn read(self) -> Result<Reading, Rejection> {
        let (base, journal) = match self.0 {
            Source::Text(text, runs) => return Ok(Reading { text, ids: Ids::Runs(runs), renumberings: self.1 }),
            Source::Stored { base, journal } => (base, journal),
        };
        let base = base.map(Document::from_own_snapshot).transpose();
        let (mut document, mut rest) = (base.map_err(|_| Rejection::Damaged)?.unwrap_or_default(), &journal[..]);
        let mut reader = JournalReader::default();
        while !rest.is_empty() {
            let change = reader.take(&mut rest).ok().flatten().and_then(|record| record.read().ok());
            change.ok_or(Rejection::Damaged)?.apply_to(&mut document);
        }
        Ok(Reading { text: document.text(), ids: Ids::Document(Box::new(document)), renumberings: self.1 })
    }
}

/// A transcript that has been read.
pub struct Reading {
    /// All of it.
    pub text: String,
    ids: Ids,
    renumberings: Renumberings,
}

enum Ids {
    Runs(Vec<Span>),
    Document(Box<Document>),
}

impl Reading {
    /// The id that a character was saved under.
    pub fn id_at(&self, position: usize) -> Option<Id> {
        let mut rest = position as u64;
        let id = match &self.ids {
            Ids::Document(document) => document.runs(position..position + 1).first()?.start,
            Ids::Runs(runs) => {
                let run = runs.iter().find(|run| rest.checked_sub(run.len).map(|beyond| rest = beyond).is_none())?;
                run.start.plus(rest)
            }
        };
        Some(self.renumberings.first(id.into()).0.start)
    }
}

/// None if there is a view, if the user sees something other than base and journal, or if the base is damaged.
fn as_stored(env: &mut Env, documents: &Documents, doc: DocId) -> Option<Source> {
    let meta = &documents.catalog[doc];
    if documents.views.get(doc).is_some() || meta.is_damaged() || documents.visible(doc).covers_the_base() {
        return None;
    }
    let has_spent = !journal::spent(&mut env.store, doc).is_ok_and(|spent| spent.is_empty());
    if meta.has_segments || has_spent || has_many_deletes(env, documents, doc) {
        // Their bytes may be many times the text.
        return None;
    }
    let (store, has_base) = (&mut env.store, meta.base.at > Index(0));
    let base = if has_base { Some(stored_snapshot(store, doc).ok()??.into_owned()) } else { None };
    Some(Source::Stored { base, journal: store.read(Kind::Journal.slot(doc.0)).unwrap_or_default() })
}
