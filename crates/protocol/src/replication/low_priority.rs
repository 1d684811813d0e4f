//! What nobody is waiting for, from when it is put aside until nothing can overtake it any more.
//!
//! A site that comes back brings seconds' worth of every thin link at once, and few of those changes are to documents
//! that the neighbour has open. The rest wait here, uncoded, and go in order as the link has room. A document is **in
//! transit** while something of it is here or on its way as bulk. Nothing of it may go live meanwhile.

use crate::change::{Change, DocId};
use crate::codec::{EncodedChange, JournalReader, JournalWriter};
use driftline_text::coding::{put_varint, take_varint};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// A place in the queue: how many entries there have been up to it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

#[derive(Default)]
pub struct LowPriorityQueue {
    /// Each change after its document's number.
    entries: Vec<u8>,
    taken_bytes: usize,
    writer: JournalWriter,
    reader: JournalReader,
    edits: Vec<u8>,
    end: Place,
    taken: Place,
    /// Whatever is sent from now on will be heard after the entries up to here.
    arrived: Place,
    /// Offsets in the bulk stream, each with the entries that have arrived once it has.
    sent: VecDeque<(u64, Place)>,
    /// Each with its last entry.
    in_transit: FxHashMap<DocId, Place>,
}

impl LowPriorityQueue {
    pub fn push(&mut self, doc: DocId, change: &Change) {
        put_varint(&mut self.entries, doc.0.into());
        self.writer.write(&mut self.entries, &EncodedChange::of(change, &mut self.edits));
        self.enter(doc);
    }

    /// Counts a base as an entry. It goes straight on as bulk, so the queue must be empty.
    pub fn pass_base(&mut self, doc: DocId) {
        assert!(self.taken == self.end, "a base overtakes no change");
        self.enter(doc);
        self.taken = self.end;
    }

    fn enter(&mut self, doc: DocId) {
        self.end.0 += 1;
        self.in_transit.insert(doc, self.end);
    }

    /// The oldest change. None if there is none, or if a member has sent garbage that cannot be read back.
    pub fn take(&mut self) -> Option<(DocId, Change)> {
        let mut rest = &self.entries[self.taken_bytes..];
        let doc = DocId(take_varint(&mut rest)? as u32);
        let record = self.reader.take(&mut rest).ok().flatten();
        let (change, left_bytes) = record.map_or((None, 0), |record| (record.read().ok(), rest.len()));
        self.taken_bytes = self.entries.len() - left_bytes;
        self.taken = if left_bytes == 0 { self.end } else { Place(self.taken.0 + 1) };
        if self.taken_bytes > left_bytes {
            self.entries = self.entries.split_off(std::mem::take(&mut self.taken_bytes));
            self.edits = Vec::new();
        }
        Some((doc, change?))
    }

    /// All that has been taken is in the bulk stream, before this offset.
    pub fn note_sent(&mut self, offset: u64) {
        self.sent.push_back((offset, self.taken));
    }

    /// The bulk stream has arrived as far as this.
    pub fn note_delivered(&mut self, offset: u64) {
        let arrived = std::iter::from_fn(|| self.sent.pop_front_if(|(end, _)| *end <= offset)).last();
        arrived.into_iter().for_each(|(_, place)| self.arrive(place));
    }

    /// All that has been taken has gone live, or is known to have arrived.
    pub fn note_live(&mut self) {
        self.arrive(self.taken);
    }

    fn arrive(&mut self, place: Place) {
        self.arrived = place;
        self.in_transit.retain(|_, last| *last > place);
        if self.in_transit.is_empty() {
            self.in_transit.shrink_to_fit();
        }
    }

    /// Of the changes that have yet to be taken.
    pub fn bytes(&self) -> usize {
        self.entries.len() - self.taken_bytes
    }

    pub fn end(&self) -> Place {
        self.end
    }

    pub fn taken(&self) -> Place {
        self.taken
    }

    pub fn has_arrived(&self, place: Place) -> bool {
        place <= self.arrived
    }

    pub fn is_in_transit(&self, doc: DocId) -> bool {
        self.in_transit.contains_key(&doc)
    }

    pub fn in_transit(&self) -> impl ExactSizeIterator<Item = DocId> {
        self.in_transit.keys().copied()
    }
}
