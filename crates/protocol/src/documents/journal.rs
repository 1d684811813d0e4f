//! A document's changes since its base, in the order that they arrived, which is a causal one.
//!
//! While no checkpoint comes nothing is compacted, so a journal can be days long. It is always read a part at a time.
//! Damage that a running peer meets here fails its next commit, and the start that follows mends it.

use crate::change::{Change, DocId};
use crate::codec::{EncodedChange, JournalReader, JournalWriter, read_change};
use crate::identity::PeerId;
use crate::store::{self, Cursor, Damaged, Entries, Kind, Part, Store};
use driftline_text::{Edit, Id, Span, Version};
use rustc_hash::FxHashSet;

/// A change may name far more characters than any document has. The count stops here, so that sums of it cannot overflow.
const MOST_DELETED: u64 = 1 << 40;

/// What stays in memory about a journal.
#[derive(Default)]
pub struct Journal {
    /// What its changes would take as records. That says what a replay costs better than its length on disk does.
    pub bytes: u64,
    /// Characters that its changes delete.
    pub deleted: u64,
    /// The last id of each stream in it, the most recent last. Whoever holds these holds all of it.
    pub tips: Vec<Id>,
    /// It starts afresh whenever the journal is written anew, since a crash may undo that and keep what follows.
    pub(super) writer: JournalWriter,
    /// How many flushes the store had made when the writer was last used.
    flushes: u32,
}

impl Journal {
    /// Whether it has no change.
    pub fn is_empty(&self) -> bool {
        self.tips.is_empty()
    }

    /// Whether it has a change that is not `known`.
    pub fn goes_beyond(&self, known: impl Fn(Id) -> bool) -> bool {
        !self.tips.iter().all(|&tip| known(tip))
    }

    /// The writer, made to forget all that came before the store's last flush. Damage can take a whole flush and leave no
    /// hole, and an entry that referred back into it would be unreadable, or be read under the ids of an older one.
    pub(super) fn writer_for(&mut self, store: &Store) -> &mut JournalWriter {
        let flushes = store.generation();
        if std::mem::replace(&mut self.flushes, flushes) != flushes {
            self.writer = JournalWriter::default();
        }
        &mut self.writer
    }

    pub(super) fn note(&mut self, change: &Change, record: &EncodedChange) {
        self.bytes += record.weight();
        for edit in &change.edits {
            if let Edit::Delete { targets, .. } = edit {
                self.deleted =
                    targets.iter().fold(self.deleted, |sum, target| sum.saturating_add(target.len).min(MOST_DELETED));
            }
        }
        let tip = record.span.start.plus(record.span.len - 1);
        if let Some(at) = self.tips.iter().rposition(|old| old.stream == tip.stream) {
            self.tips.remove(at);
        }
        self.tips.push(tip);
    }

    /// Its changes that are not `known`, or about the first `most_bytes` of them. Those inside `cut` count as settled.
    pub fn replay(
        &self,
        store: &mut Store,
        doc: DocId,
        known: impl Fn(Id) -> bool,
        cut: &Version,
        most_bytes: usize,
    ) -> Replay {
        // Usually only the last few streams have any, and this spares looking up the rest.
        let streams: FxHashSet<_> = self.tips.iter().filter(|&&tip| !known(tip)).map(|tip| tip.stream).collect();
        let mut replay = Replay { records: Vec::new(), taken: 0, settled: 0, is_complete: true };
        scan_while(store, doc, |record| {
            let span = record.span;
            if streams.contains(&span.start.stream) && !known(span.start) {
                replay.is_complete = replay.records.len() < most_bytes;
                if replay.is_complete {
                    record.write(&mut replay.records);
                    replay.settled += usize::from(cut.covers(span));
                }
            }
            replay.is_complete
        });
        replay
    }
}

/// Changes on their way to a neighbour. They stay encoded until their turn, which takes a fraction of the room.
pub struct Replay {
    records: Vec<u8>,
    taken: usize,
    /// How many of them the document's checkpoint covers, so that a net change could stand for them.
    pub settled: usize,
    /// Whether the journal had no more.
    pub is_complete: bool,
}

impl Replay {
    /// What its changes take as records.
    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    /// Whether every change has been taken.
    pub fn is_done(&self) -> bool {
        self.taken == self.records.len()
    }

    /// None once it is done.
    pub fn take(&mut self) -> Option<Change> {
        let mut rest = &self.records[self.taken..];
        let change = read_change(&mut rest).ok();
        self.taken = self.records.len() - if change.is_some() { rest.len() } else { 0 };
        change
    }
}

/// All of a journal's changes. Decoded, they take five times the room.
pub fn changes(store: &mut Store, doc: DocId) -> Vec<Change> {
    let mut changes = Vec::new();
    for_each(store, doc, |_| true, |change| changes.push(change));
    changes
}

/// The ids of each change, as far as the first hole.
pub fn spans(store: &mut Store, doc: DocId) -> Vec<Span> {
    let mut spans = Vec::new();
    let _damaged = scan_to_a_hole(store, doc, |record| {
        spans.push(record.span);
        true
    });
    spans
}

/// Decodes the changes that are `wanted`, one at a time.
pub fn for_each(store: &mut Store, doc: DocId, wanted: impl Fn(Span) -> bool, mut visit: impl FnMut(Change)) {
    scan_while(store, doc, |record| {
        if wanted(record.span) {
            record.read().into_iter().for_each(&mut visit);
        }
        true
    });
}

/// Hands `take` the changes inside `ids`. Returns the others, encoded and summed up, and writes nothing.
pub(super) fn split(
    store: &mut Store,
    doc: DocId,
    me: Option<PeerId>,
    ids: &Version,
    mut take: impl FnMut(Change),
) -> (Entries, Journal) {
    let (mut entries, mut journal, mut writer) = (Entries::default(), Journal::default(), JournalWriter::default());
    let mut entry = Vec::new();
    scan_while(store, doc, |record| {
        match record.read() {
            Ok(change) if ids.covers(record.span) => take(change),
            Ok(change) => {
                match encode(&mut writer, &mut entry, &record, me) {
                    Block::Own => entries.push(&entry),
                    Block::Shared => entries.push_packed(&entry),
                }
                journal.note(&change, &record);
            }
            Err(_garbage) => {}
        }
        true
    });
    (entries, journal)
}

/// Writes a damaged journal again, as these changes, which its [`Journal`] must sum up already.
pub fn rewrite(store: &mut Store, doc: DocId, changes: impl Iterator<Item = Change>) {
    let (mut entries, mut edits, mut entry) = (Entries::default(), Vec::new(), Vec::new());
    for change in changes {
        entry.clear();
        JournalWriter::write_alone(&mut entry, &EncodedChange::of(&change, &mut edits));
        entries.push(&entry);
    }
    store.put_large(Kind::Journal.slot(doc.0), entries);
}

/// Whether an encoded change needs a checksummed block of the store to itself.
pub(super) enum Block {
    Own,
    Shared,
}

/// Replaces `out`. A change made here may be the only copy, so damage to its neighbours in the journal must not reach it.
pub(super) fn encode(
    writer: &mut JournalWriter,
    out: &mut Vec<u8>,
    record: &EncodedChange,
    me: Option<PeerId>,
) -> Block {
    out.clear();
    if Some(PeerId::author_of(record.span.start.stream)) == me {
        JournalWriter::write_alone(out, record);
        Block::Own
    } else {
        writer.write(out, record);
        Block::Shared
    }
}

fn scan_while(store: &mut Store, doc: DocId, visit: impl FnMut(EncodedChange) -> bool) {
    if scan_to_a_hole(store, doc, visit).is_err() {
        store.fail(store::damaged(Kind::Journal.slot(doc.0)))
    }
}

/// Visits each change, still encoded, for as long as `visit` returns true.
pub(super) fn scan_to_a_hole(
    store: &mut Store,
    doc: DocId,
    mut visit: impl FnMut(EncodedChange) -> bool,
) -> Result<(), Damaged> {
    let (slot, mut cursor) = (Kind::Journal.slot(doc.0), Cursor::default());
    let (mut reader, mut bytes) = (JournalReader::default(), Vec::new());
    loop {
        match store.read_part(slot, &mut cursor, &mut bytes) {
            Part::Entries => {}
            Part::Hole => return Err(Damaged),
            Part::End => return Ok(()),
        }
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            if !visit(reader.take(&mut rest).ok().flatten().ok_or(Damaged)?) {
                return Ok(());
            }
        }
        bytes.clear();
    }
}

#[test]
fn a_delete_of_more_than_any_document_holds_leaves_a_count_that_can_be_added_to() {
    let id = Id { stream: driftline_text::StreamId(1), counter: 0 };
    let edit = Edit::Delete { id, targets: [Span { start: id, len: u64::MAX / 2 }].into() };
    let (change, mut journal) = (Change { basis: Default::default(), edits: [edit].into() }, Journal::default());
    journal.note(&change, &EncodedChange::of(&change, &mut Vec::new()));
    assert!(journal.deleted.checked_mul(1 << 16).is_some());
}
