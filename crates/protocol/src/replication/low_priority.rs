//! What nobody is waiting for, from when it is put aside until nothing can overtake it any more.
//!
//! A site that comes back brings seconds' worth of every thin link at once, and few of those changes are to documents
//! that the neighbour has open. The rest wait here, uncoded, and go in order as the link has room. A document is **in
//! transit** while something of it is here or on its way as bulk. Nothing of it may go live meanwhile.

use super::access::DocAccess;
use super::outgoing::Outgoing;
use crate::change::{Change, DocId};
use crate::codec::{EncodedChange, JournalReader, JournalWriter};
use driftline_text::coding::{put_varint, take_varint};
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// A hub has a queue for each child. One buffer would take up to four times what waits in it.
const BLOCK_BYTES: usize = 8 << 10;
/// An entry takes no more than this beside its edits.
const MOST_HEADER_BYTES: usize = 40;

/// A place in the queue: how many entries there have been up to it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

/// Changes to one document, as they stand in a queue's block. They refer to no entry before them, so any queue can take them.
pub struct SharedEntries(Arc<[u8]>);

impl SharedEntries {
    pub fn of(changes: &[Outgoing]) -> SharedEntries {
        let (mut writer, mut edits, mut entries) = Default::default();
        for change in changes {
            write_entry(&mut entries, &mut writer, change.doc, &EncodedChange::of(change.change, &mut edits));
        }
        SharedEntries(entries.into())
    }
}

#[derive(Default)]
pub struct LowPriorityQueue {
    /// Each change after its document's number plus one, and all within one block. A zero stands for the next of the `shared`.
    blocks: VecDeque<Vec<u8>>,
    shared: VecDeque<Arc<[u8]>>,
    /// Of the first block, and of the first of the `shared`.
    taken_bytes: usize,
    taken_shared_bytes: usize,
    waiting_bytes: usize,
    writer: JournalWriter,
    reader: JournalReader,
    edits: Vec<u8>,
    end: Place,
    taken: Place,
    /// That of the last change that goes by itself, in pieces.
    last_large: Place,
    /// Whatever is sent from now on will be heard after the entries up to here.
    arrived: Place,
    /// Offsets in the bulk stream, each with the entries that have arrived once it has.
    sent: VecDeque<(u64, Place)>,
    /// Each with its last entry.
    in_transit: FxHashMap<DocId, Place>,
}

impl LowPriorityQueue {
    pub fn defer(&mut self, change: &Outgoing, docs: &DocAccess) {
        self.push(change.doc, change.change);
        self.note_if_large(change, docs);
    }

    /// A hub defers the same changes for many children, and keeps them once.
    pub fn defer_all(&mut self, changes: &[Outgoing], entries: &SharedEntries, docs: &DocAccess) {
        self.push_shared(changes, entries);
        self.note_if_large(&changes[0], docs);
    }

    fn note_if_large(&mut self, change: &Outgoing, docs: &DocAccess) {
        if change.unpacked_bytes > docs.thresholds().limits.small_change_bytes {
            self.last_large = self.end;
        }
    }

    /// Whether a large change has yet to be taken.
    pub fn has_large(&self) -> bool {
        self.taken < self.last_large
    }

    fn push(&mut self, doc: DocId, change: &Change) {
        let record = EncodedChange::of(change, &mut self.edits);
        let block = block_for(&mut self.blocks, record.weight() as usize + MOST_HEADER_BYTES);
        let before = block.len();
        write_entry(block, &mut self.writer, doc, &record);
        self.waiting_bytes += block.len() - before;
        self.enter(doc, 1);
    }

    fn push_shared(&mut self, changes: &[Outgoing], SharedEntries(entries): &SharedEntries) {
        block_for(&mut self.blocks, 1).push(0);
        self.shared.push_back(entries.clone());
        // They displace what the reader remembers of the entries before them.
        self.writer = JournalWriter::default();
        self.waiting_bytes += entries.len();
        self.enter(changes[0].doc, changes.len());
    }

    /// Counts a base as an entry. It goes straight on as bulk, so the queue must be empty.
    pub fn pass_base(&mut self, doc: DocId) {
        assert!(self.taken == self.end, "a base overtakes no change");
        self.enter(doc, 1);
        self.taken = self.end;
    }

    fn enter(&mut self, doc: DocId, entries: usize) {
        self.end.0 += entries as u64;
        self.in_transit.insert(doc, self.end);
    }

    /// The oldest change. None if there is none, or if a member has sent garbage that cannot be read back.
    pub fn take(&mut self) -> Option<(DocId, Change)> {
        let block = &self.blocks.front()?[self.taken_bytes..];
        let is_shared = block[0] == 0;
        let entries = if is_shared { &self.shared[0][self.taken_shared_bytes..] } else { block };
        let mut rest = entries;
        let doc = DocId((take_varint(&mut rest)? - 1) as u32);
        let record = self.reader.take(&mut rest).ok().flatten();
        let (change, len) = (record.and_then(|record| record.read().ok()), entries.len() - rest.len());
        self.waiting_bytes = if record.is_some() { self.waiting_bytes - len } else { 0 };
        match (is_shared, rest.is_empty()) {
            (false, _) => self.taken_bytes += len,
            (true, false) => self.taken_shared_bytes += len,
            (true, true) => {
                self.shared.pop_front();
                (self.taken_bytes, self.taken_shared_bytes) = (self.taken_bytes + 1, 0);
            }
        }
        if self.waiting_bytes == 0 {
            (self.blocks, self.shared, self.taken_bytes, self.taken_shared_bytes, self.edits) = Default::default();
        } else if self.taken_bytes == self.blocks[0].len() {
            self.blocks.pop_front();
            (self.taken_bytes, self.edits) = Default::default();
        }
        self.taken = if self.waiting_bytes == 0 { self.end } else { Place(self.taken.0 + 1) };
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
        self.waiting_bytes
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

    /// Whether any of these is in transit.
    pub fn has_any_of(&self, docs: &BTreeSet<DocId>) -> bool {
        if docs.len() < self.in_transit.len() {
            docs.iter().any(|&doc| self.is_in_transit(doc))
        } else {
            self.in_transit().any(|doc| docs.contains(&doc))
        }
    }

    pub fn in_transit(&self) -> impl ExactSizeIterator<Item = DocId> {
        self.in_transit.keys().copied()
    }
}

fn write_entry(out: &mut Vec<u8>, writer: &mut JournalWriter, doc: DocId, record: &EncodedChange) {
    put_varint(out, u64::from(doc.0) + 1);
    writer.write(out, record);
}

/// The last block, or a new one if that has no room for so many bytes.
fn block_for(blocks: &mut VecDeque<Vec<u8>>, most_bytes: usize) -> &mut Vec<u8> {
    match blocks.back() {
        None => blocks.push_back(Vec::new()),
        Some(last) if last.len() + most_bytes > BLOCK_BYTES => {
            blocks.push_back(Vec::with_capacity(most_bytes.max(BLOCK_BYTES)))
        }
        Some(_) => {}
    }
    blocks.back_mut().expect("there is one by now")
}

#[cfg(test)]
mod tests {
    use super::super::stretch::Stretch;
    use super::*;
    use crate::change::Index;
    use driftline_text::{Edit, Id, StreamId};

    #[test]
    fn a_long_queue_takes_little_more_than_waits_in_it_and_keeps_its_order() {
        let entry = |number: u64| {
            let id = Id { stream: StreamId(number % 7), counter: 20_000 * number };
            let text = "x".repeat(if number % 9_000 == 1 { 10_000 } else { 1 }).into();
            let edits = [Edit::Insert { id, anchor: None, clock: number, text }].into();
            (DocId(number as u32 % 300), Change { basis: Index(1), edits })
        };
        let (mut queue, mut next) = (LowPriorityQueue::default(), 0);
        for (doc, change) in (0..30_000).map(entry) {
            queue.push(doc, &change);
            if queue.bytes() > 200_000 {
                assert_eq!(queue.take(), Some(entry(next)));
                next += 1;
                assert!(queue.blocks.iter().map(Vec::capacity).sum::<usize>() < queue.bytes() + 5 * BLOCK_BYTES);
            }
        }
        assert!(next > 0 && std::iter::from_fn(|| queue.take()).eq((next..30_000).map(entry)));
        assert!(queue.blocks.is_empty() && queue.bytes() == 0 && queue.taken() == queue.end());
    }

    #[test]
    fn queues_keep_one_copy_of_passages_and_of_keystrokes_in_a_row_and_count_them_each() {
        // Forty keystrokes to one document, a passage to another, and a stray keystroke to each of nine more. One stream has all.
        let entry = |number: u64| {
            let (id, place) = (Id { stream: StreamId(7), counter: 200 * number }, (number % 50).saturating_sub(39));
            let text = "x".repeat(if place == 1 { 200 } else { 1 }).into();
            let edits = [Edit::Insert { id, anchor: None, clock: number, text }].into();
            (DocId(place as u32), Change { basis: Index(1), edits })
        };
        let changes = Vec::from_iter((0..30_000).map(entry));
        let run = Vec::from_iter(changes.iter().map(|(doc, change)| Outgoing::new(*doc, change)));
        let mut queues = [(); 2].map(|()| LowPriorityQueue::default());
        for stretch in Stretch::all_in(&run) {
            for queue in &mut queues {
                match stretch.is_worth_sharing() {
                    true => queue.push_shared(stretch.changes, stretch.shared()),
                    false => stretch.changes.iter().for_each(|it| queue.push(it.doc, it.change)),
                }
            }
        }
        assert!(std::iter::zip(&queues[0].shared, &queues[1].shared).all(|(one, other)| Arc::ptr_eq(one, other)));
        for queue in &mut queues {
            assert!(queue.bytes() > 300_000 && queue.blocks.iter().map(Vec::len).sum::<usize>() < 60_000);
            assert!(std::iter::from_fn(|| queue.take()).eq(changes.iter().cloned()));
            assert!(queue.bytes() == 0 && queue.taken() == queue.end());
        }
    }
}
