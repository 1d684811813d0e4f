//! A document's changes since its base, in the order that they arrived, which is a causal one.

use super::Library;
use crate::api::Witness;
use crate::change::{Change, DocId};
use crate::codec::{read_change, skim_change, write_change};
use crate::store::{self, Kind};
use driftline_text::{Edit, Id, Span, Version};
use rustc_hash::FxHashSet;

/// What stays in memory about a journal.
#[derive(Default)]
pub struct Journal {
    pub bytes: u64,
    /// Characters that its changes delete.
    pub deleted: u64,
    /// The last id of each stream in it, the most recent last. Whoever holds these holds all of it.
    pub tips: Vec<Id>,
}

impl Journal {
    pub fn note(&mut self, change: &Change, span: Span, bytes: usize) {
        self.bytes += bytes as u64;
        for edit in &change.edits {
            if let Edit::Delete { targets, .. } = edit {
                self.deleted = targets.iter().fold(self.deleted, |sum, target| sum.saturating_add(target.len));
            }
        }
        let tip = span.start.plus(span.len - 1);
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
        self.scan_journal_while(doc, |_, record, span| {
            if streams.contains(&span.start.stream) && !known(span.start) {
                replay.is_complete = replay.records.len() < most_bytes;
                if replay.is_complete {
                    replay.records.extend_from_slice(record);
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
        self.scan_journal(doc, |mut record, span| {
            if wanted(span) {
                read_change(&mut record).into_iter().for_each(&mut visit);
            }
        });
    }

    /// Visits each change, still encoded.
    fn scan_journal(&mut self, doc: DocId, mut visit: impl FnMut(&[u8], Span)) {
        self.scan_journal_while(doc, |_, record, span| {
            visit(record, span);
            true
        });
    }

    /// While no checkpoint comes nothing is folded, so a journal can be days long, and it is read a part at a time.
    /// `visit` must not write to the store.
    fn scan_journal_while(&mut self, doc: DocId, mut visit: impl FnMut(&mut Library, &[u8], Span) -> bool) {
        let (slot, mut bytes, mut part) = (Kind::Journal.slot(doc.0), Vec::new(), 0);
        while self.store.read_part(slot, part, &mut bytes) {
            let (mut rest, mut after) = (&bytes[..], &bytes[..]);
            // A change that goes on in the next part looks malformed until then.
            while let Ok((_, span)) = skim_change(&mut after) {
                if !visit(self, &rest[..rest.len() - after.len()], span) {
                    return;
                }
                rest = after;
            }
            bytes.drain(..bytes.len() - rest.len());
            part += 1;
        }
        if !bytes.is_empty() {
            self.store.fail(store::damaged(slot))
        }
    }

    /// Hands `take` the changes inside `cut`. Returns the others, encoded and summed up.
    pub(super) fn split_journal(
        &mut self,
        doc: DocId,
        cut: &Version,
        mut take: impl FnMut(Change),
    ) -> (Vec<u8>, Journal) {
        let (mut bytes, mut journal, most) = (Vec::new(), Journal::default(), self.entry(doc).journal.bytes as usize);
        self.scan_journal(doc, |record, span| {
            let Ok(change) = read_change(&mut &*record) else { return };
            if cut.covers(span) {
                take(change);
            } else {
                if bytes.capacity() - bytes.len() < record.len() {
                    // It doubles, but not past the whole journal.
                    bytes.reserve_exact(bytes.len().min(most.saturating_sub(bytes.len())));
                }
                bytes.extend_from_slice(record);
                journal.note(&change, span, record.len());
            }
        });
        (bytes, journal)
    }

    pub(super) fn journal(&mut self, doc: DocId, change: &Change) {
        self.ensure_exists(doc);
        let mut record = std::mem::take(&mut self.record);
        record.clear();
        write_change(&mut record, change);
        self.store.append(Kind::Journal.slot(doc.0), &record);
        self.index_change(doc, change, record.len());
        self.entry_mut(doc).changed = self.wall;
        self.witness_growth(doc);
        if record.capacity() < 4096 {
            self.record = record;
        }
    }

    pub(super) fn index_journal(&mut self, doc: DocId) {
        if !self.is_listed(doc) {
            return self.store.fail(store::damaged(Kind::Entry.slot(doc.0)));
        }
        self.scan_journal_while(doc, |library, record, _| {
            read_change(&mut &*record).iter().for_each(|change| library.index_change(doc, change, record.len()));
            true
        });
    }

    fn index_change(&mut self, doc: DocId, change: &Change, bytes: usize) {
        let (span, now) = (change.span(), self.now);
        let entry = self.entry_mut(doc);
        if entry.is_tidy() {
            entry.untidy_since = now;
        }
        entry.journal.note(change, span, bytes);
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
