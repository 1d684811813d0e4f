//! A document's changes since its base, in the order that they arrived, which is a causal one.

use super::Library;
use crate::api::Witness;
use crate::change::{Change, DocId};
use crate::codec::{JournalReader, JournalWriter, Record, read_change};
use crate::store::{self, Cursor, Damaged, Entries, Kind, Part, Store};
use driftline_text::{Edit, Id, Span, Version};
use rustc_hash::FxHashSet;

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
    pub writer: JournalWriter,
}

impl Journal {
    pub fn note(&mut self, change: &Change, record: &Record) {
        self.bytes += record.weight();
        for edit in &change.edits {
            if let Edit::Delete { targets, .. } = edit {
                self.deleted = targets.iter().fold(self.deleted, |sum, target| sum.saturating_add(target.len));
            }
        }
        let tip = record.span.start.plus(record.span.len - 1);
        if let Some(at) = self.tips.iter().rposition(|old| old.stream == tip.stream) {
            self.tips.remove(at);
        }
        self.tips.push(tip);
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    New,
    Duplicate,
    Dead,
}

impl Library {
    /// Takes a change from a neighbour, who has sent everything that it depends on.
    pub fn receive(&mut self, doc: DocId, change: &Change) -> Arrival {
        let span = change.span();
        if self.holds(doc, span) {
            Arrival::Duplicate
        } else if self.is_late(change.basis, span) {
            self.counts.bump("dead on arrival");
            Arrival::Dead
        } else {
            self.journal(doc, change);
            self.show(doc, change);
            self.tell_if_hiding(doc);
            Arrival::New
        }
    }

    pub(super) fn holds(&self, doc: DocId, span: Span) -> bool {
        self.have.touches(span) || self.preview(doc).or(self.ahead(doc)).is_some_and(|at| at.cut.touches(span))
    }

    /// Whether the journal has anything that `known` lacks.
    pub fn has_news_for(&self, doc: DocId, known: impl Fn(Id) -> bool) -> bool {
        !self.entry(doc).journal.tips.iter().all(|&tip| known(tip))
    }

    /// The journal's changes that are not `known`, or the first few megabytes of them.
    pub fn news_for(&mut self, doc: DocId, known: impl Fn(Id) -> bool) -> Replay {
        // Usually only the last few streams have any, and this spares looking up the rest.
        let unknown_tips = self.entry(doc).journal.tips.iter().filter(|&&tip| !known(tip));
        let streams: FxHashSet<_> = unknown_tips.map(|tip| tip.stream).collect();
        let (cut, most_bytes) = (self.shown(doc).cut.clone(), self.thresholds.replay_bytes);
        let mut replay = Replay { records: Vec::new(), taken: 0, settled: 0, is_complete: true };
        self.scan_journal_while(doc, |_, record| {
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

    /// The journal's changes that pass `wanted`.
    pub fn changes(&mut self, doc: DocId, wanted: impl Fn(Span) -> bool) -> Vec<Change> {
        let mut changes = Vec::new();
        self.for_each_change(doc, wanted, |change| changes.push(change));
        changes
    }

    /// The same, one at a time. Decoded, a change takes five times the room.
    pub(super) fn for_each_change(&mut self, doc: DocId, wanted: impl Fn(Span) -> bool, mut visit: impl FnMut(Change)) {
        self.scan_journal_while(doc, |_, record| {
            if wanted(record.span) {
                record.read().into_iter().for_each(&mut visit);
            }
            true
        });
    }

    /// Visits each change, still encoded.
    ///
    /// While no checkpoint comes nothing is folded, so a journal can be days long, and it is read a part at a time.
    /// `visit` must not write to the store.
    fn scan_journal_while(&mut self, doc: DocId, visit: impl FnMut(&mut Library, Record) -> bool) {
        if self.scan_to_a_hole(doc, visit).is_err() {
            self.store.fail(store::damaged(Kind::Journal.slot(doc.0)))
        }
    }

    fn scan_to_a_hole(
        &mut self,
        doc: DocId,
        mut visit: impl FnMut(&mut Library, Record) -> bool,
    ) -> Result<(), Damaged> {
        let (slot, mut cursor) = (Kind::Journal.slot(doc.0), Cursor::default());
        let (mut reader, mut bytes) = (JournalReader::default(), Vec::new());
        loop {
            match self.store.read_part(slot, &mut cursor, &mut bytes) {
                Part::Entries => {}
                Part::Hole => return Err(Damaged),
                Part::End => return Ok(()),
            }
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                if !visit(self, reader.take(&mut rest).ok().flatten().ok_or(Damaged)?) {
                    return Ok(());
                }
            }
            bytes.clear();
        }
    }

    /// Hands `take` the changes inside `cut`. Returns the others, encoded and summed up.
    pub(super) fn split_journal(
        &mut self,
        doc: DocId,
        cut: &Version,
        mut take: impl FnMut(Change),
    ) -> (Entries, Journal) {
        let (mut entries, mut journal, mut writer) = (Entries::default(), Journal::default(), JournalWriter::default());
        let mut entry = Vec::new();
        self.scan_journal_while(doc, |library, record| {
            match record.read() {
                Ok(change) if cut.covers(record.span) => take(change),
                Ok(change) => {
                    let is_ours = library.is_ours(record.span);
                    entry.clear();
                    write_entry(&mut writer, &mut entry, &record, is_ours);
                    if is_ours {
                        entries.push(&entry)
                    } else {
                        entries.push_packed(&entry)
                    }
                    journal.note(&change, &record);
                }
                Err(_garbage) => {}
            }
            true
        });
        (entries, journal)
    }

    /// Writes a damaged journal again, as the changes that are indexed already.
    pub(super) fn replace_journal(&mut self, doc: DocId, changes: impl Iterator<Item = Change>) {
        let (mut entries, mut edits, mut entry) = (Entries::default(), Vec::new(), Vec::new());
        for change in changes {
            entry.clear();
            JournalWriter::write_alone(&mut entry, &Record::of(&change, &mut edits));
            entries.push(&entry);
        }
        self.store.put_large(Kind::Journal.slot(doc.0), entries);
    }

    pub(super) fn journal(&mut self, doc: DocId, change: &Change) {
        self.ensure_exists(doc);
        let [mut edits, mut entry] = std::mem::take(&mut self.buffers);
        let (record, is_ours) = (Record::of(change, &mut edits), self.is_ours(change.span()));
        entry.clear();
        write_entry(&mut self.entry_mut(doc).journal.writer, &mut entry, &record, is_ours);
        let append = if is_ours { Store::append } else { Store::append_packed };
        append(&mut self.store, Kind::Journal.slot(doc.0), &entry);
        self.index_change(doc, change, &record);
        self.witness_growth(doc);
        if entry.capacity() < 4096 {
            self.buffers = [edits, entry];
        }
    }

    /// As far as its first hole.
    pub(super) fn index_journal(&mut self, doc: DocId) -> Result<(), Damaged> {
        self.scan_to_a_hole(doc, |library, record| {
            record.read().iter().for_each(|change| library.index_change(doc, change, &record));
            true
        })
    }

    fn index_change(&mut self, doc: DocId, change: &Change, record: &Record) {
        let (span, now) = (record.span, self.now);
        let entry = self.entry_mut(doc);
        if entry.is_tidy() {
            entry.untidy_since = now;
        }
        entry.journal.note(change, record);
        self.have.insert(span);
        match self.tail.iter_mut().rfind(|(basis, _)| *basis == change.basis) {
            Some((_, ids)) => ids.insert(span),
            None => self.tail.push((change.basis, Version::from_iter([span]))),
        }
    }

    pub(super) fn witness_growth(&mut self, doc: DocId) {
        if self.witness && self.last_grown.replace(doc) != Some(doc) {
            self.witness(|library| Witness::Grew { doc: library.name(doc).clone() });
        }
    }
}

/// An own change may be the only copy, so it leans on no other entry, and shares no checksum with one.
fn write_entry(writer: &mut JournalWriter, out: &mut Vec<u8>, record: &Record, is_ours: bool) {
    if is_ours { JournalWriter::write_alone(out, record) } else { writer.write(out, record) }
}
