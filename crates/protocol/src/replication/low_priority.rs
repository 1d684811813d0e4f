//! A queue for changes that nobody is waiting for, so that the others can pass them.
//!
//! A site that comes back brings seconds' worth of every thin link at once, and few of those changes are to documents
//! that the neighbour has open. The rest wait here, and go as the link has room. Each document's changes stay in order.

use crate::change::{Change, DocId};
use crate::codec::{EncodedChange, JournalReader, JournalWriter};
use driftline_text::coding::{put_varint, take_varint};
use rustc_hash::FxHashMap;
use std::sync::Arc;

#[derive(Default)]
pub struct LowPriorityQueue {
    /// Each change after its document's number.
    entries: Vec<u8>,
    taken: usize,
    names: FxHashMap<DocId, Arc<str>>,
    writer: JournalWriter,
    reader: JournalReader,
    edits: Vec<u8>,
}

impl LowPriorityQueue {
    pub fn push(&mut self, doc: DocId, name: &Arc<str>, change: &Change) {
        self.names.entry(doc).or_insert_with(|| name.clone());
        put_varint(&mut self.entries, doc.0.into());
        self.writer.write(&mut self.entries, &EncodedChange::of(change, &mut self.edits));
    }

    /// Then that document's later changes must follow it through here.
    pub fn has_had(&self, doc: DocId) -> bool {
        self.names.contains_key(&doc)
    }

    /// Including what has been taken, so that it is never in use for long.
    pub fn bytes(&self) -> usize {
        self.entries.len()
    }

    pub fn documents(&self) -> usize {
        self.names.len()
    }

    pub fn is_empty(&self) -> bool {
        self.taken == self.entries.len()
    }

    /// The oldest. None if there is none, or if it is garbage.
    pub fn take(&mut self) -> Option<(DocId, Arc<str>, Change)> {
        let mut rest = &self.entries[self.taken..];
        let doc = DocId(take_varint(&mut rest)? as u32);
        let record = self.reader.take(&mut rest).ok().flatten();
        self.taken = self.entries.len() - record.map_or(0, |_| rest.len());
        Some((doc, self.names[&doc].clone(), record?.read().ok()?))
    }
}
