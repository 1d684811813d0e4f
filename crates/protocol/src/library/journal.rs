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

    /// The journal's changes that are not `known`.
    pub fn news_for(&mut self, doc: DocId, known: impl Fn(Id) -> bool) -> Vec<Change> {
        // Usually only the last few streams have any, and this spares looking up the rest.
        let unknown_tips = self.entry(doc).journal.tips.iter().filter(|&&tip| !known(tip));
        let streams: FxHashSet<_> = unknown_tips.map(|tip| tip.stream).collect();
        self.changes(doc, |span| streams.contains(&span.start.stream) && !known(span.start))
    }

    /// The journal's changes that pass `wanted`.
    pub fn changes(&mut self, doc: DocId, wanted: impl Fn(Span) -> bool) -> Vec<Change> {
        let mut changes = Vec::new();
        self.scan_journal(doc, |mut record, span| {
            if wanted(span) {
                changes.extend(read_change(&mut record));
            }
        });
        changes
    }

    /// Visits each change, still encoded.
    pub(super) fn scan_journal(&mut self, doc: DocId, mut visit: impl FnMut(&[u8], Span)) {
        let slot = Kind::Journal.slot(doc.0);
        let bytes = self.store.read(slot).unwrap_or_default();
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let start = rest;
            let Ok((_, span)) = skim_change(&mut rest) else { return self.store.fail(store::damaged(slot)) };
            visit(&start[..start.len() - rest.len()], span);
        }
    }

    /// Hands `take` the changes inside `cut`. Returns the others, encoded and summed up.
    pub(super) fn split_journal(
        &mut self,
        doc: DocId,
        cut: &Version,
        mut take: impl FnMut(Change),
    ) -> (Vec<u8>, Journal) {
        let (mut bytes, mut journal) = (Vec::new(), Journal::default());
        self.scan_journal(doc, |record, span| {
            let Ok(change) = read_change(&mut &*record) else { return };
            if cut.covers(span) {
                take(change);
            } else {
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
        let mut changes = Vec::new();
        self.scan_journal(doc, |mut record, _| {
            let bytes = record.len();
            changes.extend(read_change(&mut record).map(|change| (change, bytes)));
        });
        for (change, bytes) in changes {
            self.index_change(doc, &change, bytes);
        }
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
