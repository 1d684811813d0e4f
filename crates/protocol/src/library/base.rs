//! Bases: what is known of one, and folding the journal into it.

use super::entry::BaseFacts;
use super::journal::Journal;
use super::{Library, News};
use crate::api::Witness;
use crate::change::{Change, DocId, Index};
use crate::ledger::Checkpoint;
use crate::store::Kind;
use driftline_text::Document;
use std::borrow::Cow;

impl Library {
    /// The newest checkpoint that this document holds in full.
    pub fn level(&self, doc: DocId) -> &Checkpoint {
        self.ahead(doc).unwrap_or(&self.progress.held)
    }

    /// The base's checkpoint, if it has come ahead of the other documents.
    pub fn ahead(&self, doc: DocId) -> Option<&Checkpoint> {
        let at = self.entry(doc).base.at;
        (at > self.progress.held.index).then(|| self.progress.cuts.get(&at)).flatten()
    }

    /// Whether its base is sound, as far as is known, and no preview has come ahead of that.
    pub fn is_whole(&self, doc: DocId) -> bool {
        !self.entry(doc).damaged && self.preview(doc).is_none()
    }

    /// Whether the journal alone cannot bring a neighbour up from `level`.
    pub fn needs_base(&self, doc: DocId, level: Index) -> bool {
        self.entry(doc).base.changed > level
            || self.preview(doc).is_some_and(|at| at.index > level)
            || !self.write_offs(level, self.level(doc).index).is_empty()
    }

    /// Roughly the bytes that it takes to bring a neighbour up from `level`.
    pub fn cost_from(&self, doc: DocId, level: Index) -> u64 {
        let entry = self.entry(doc);
        entry.journal.bytes / 4 + if entry.base.changed > level { entry.base.bytes / 2 } else { 0 }
    }

    /// How many times over its text has been rewritten since the last purge, in quarters. The higher that is, the more
    /// edits a preview stands for, byte for byte.
    pub fn turnover(&self, doc: DocId) -> u64 {
        let entry = self.entry(doc);
        4 * (entry.base.markers + entry.journal.deleted) / entry.base.live_bytes.max(1)
    }

    /// The newest checkpoint whose markers this document may lose.
    pub(super) fn purge_level(&self, doc: DocId) -> &Checkpoint {
        let purged = self.entry(doc).base.purged;
        let own = (purged > self.progress.purge.index).then(|| self.progress.cuts.get(&purged));
        own.flatten().unwrap_or(&self.progress.purge)
    }

    pub(super) fn is_large(&self, doc: DocId) -> bool {
        self.entry(doc).base.markers > self.thresholds.many_markers
    }

    /// None if it is damaged.
    pub(super) fn load_base(&mut self, doc: DocId) -> Option<Document> {
        if self.entry(doc).base.is_incomplete { None } else { self.load_base_as_it_is(doc) }
    }

    /// From now on nobody is sent the journal as though it began before `level`, and nobody reads it by itself.
    pub(super) fn mark_incomplete(&mut self, doc: DocId, level: Index) {
        let entry = self.entry_mut(doc);
        (entry.exists, entry.damaged, entry.base.is_incomplete) = (true, true, true);
        entry.base.changed = entry.base.changed.max(level);
        self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
    }

    /// The oldest checkpoint at which a whole base fits beneath the journal.
    pub fn least_base(&self, doc: DocId) -> Index {
        let base = &self.entry(doc).base;
        base.at.max(base.changed)
    }

    /// Even if it is incomplete. None if it cannot be read.
    pub(super) fn load_base_as_it_is(&mut self, doc: DocId) -> Option<Document> {
        if self.entry(doc).base.at == Index(0) {
            return Some(Document::new());
        }
        self.read_base(doc, |bytes| Document::from_own_snapshot(bytes).ok())
    }

    /// None if it is damaged, as it is if `read` finds it so.
    pub(super) fn read_base<T>(&mut self, doc: DocId, read: impl FnOnce(Cow<[u8]>) -> Option<T>) -> Option<T> {
        if self.is_large(doc) {
            self.shed_views();
        }
        let base = self.store.try_read(Kind::Base.slot(doc.0)).ok().flatten().and_then(read);
        if base.is_none() && !std::mem::replace(&mut self.entry_mut(doc).damaged, true) {
            self.counts.bump("damaged base");
            self.news.push(News::Lost);
        }
        base
    }

    /// Moves into the base what the held cut covers, and purges it. None if it is damaged.
    pub(super) fn fold(&mut self, doc: DocId) -> Option<()> {
        let (at, purge, old) = (self.level(doc).clone(), self.purge_level(doc).clone(), self.entry(doc).base);
        let mut base = self.load_base(doc)?;
        let mut changed = old.changed;
        self.keep_for_reports(doc, |span| at.cut.covers(span));
        let (entries, journal) = self.split_journal(doc, &at.cut, |change| {
            apply(&mut base, &change);
            changed = at.index;
        });
        let purges = old.purged < purge.index && old.purged < changed;
        if changed == old.changed && !purges {
            return Some(());
        }
        let markers = base.markers();
        // The base has had every stable edit since its last purge, so sweeping it to the same checkpoint finds nothing.
        if old.purged < purge.index {
            base.purge(&purge.cut);
        }
        if base.markers() < markers {
            self.witness(|library| Witness::Discarded { doc: library.name(doc).clone(), checkpoint: purge.index });
        }
        let facts = BaseFacts { at: at.index, changed, purged: purge.index, ..old };
        let snapshot = self.adopt(doc, Cow::Owned(base), facts, journal);
        self.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.store.rearrange(Kind::Journal.slot(doc.0), entries);
        self.store.rearrange(Kind::Entry.slot(doc.0), self.entry_record(doc));
        Some(())
    }

    /// Puts a base or a preview that has just come before the user.
    pub(super) fn show_base(&mut self, doc: DocId, base: Document) {
        if !self.shows_old_copy(doc) {
            self.replace_view(doc, Some(base));
        }
        self.stranded_may_move_in(doc);
        self.witness_growth(doc);
    }

    /// A document that the fleet is founded with.
    pub fn found_document(&mut self, name: &str, base: &Document, at: Index) {
        let doc = self.intern(name);
        let facts = BaseFacts { at, changed: at, purged: at, ..BaseFacts::default() };
        let snapshot = self.adopt(doc, Cow::Borrowed(base), facts, Journal::default());
        self.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.note_edited(doc, self.wall);
        self.ensure_exists(doc);
    }

    /// Brings the entry in line with a new base, and returns its snapshot.
    pub(super) fn adopt(&mut self, doc: DocId, base: Cow<Document>, facts: BaseFacts, journal: Journal) -> Vec<u8> {
        let (live_bytes, markers, now) = (base.live_bytes() as u64, base.markers(), self.now);
        let snapshot = match base {
            Cow::Owned(base) if markers > self.thresholds.many_markers => base.into_snapshot_fast(),
            base => base.snapshot_fast(),
        };
        let entry = self.entry_mut(doc);
        if facts.purged > entry.base.purged {
            entry.untidy_since = now;
        }
        let bytes = snapshot.len() as u64;
        (entry.base, entry.journal) = (BaseFacts { bytes, live_bytes, markers, ..facts }, journal);
        snapshot
    }
}

/// Changes are journalled unread, so garbage from a member shows only here. Every peer skips it alike.
pub fn apply(document: &mut Document, change: &Change) {
    for edit in &change.edits {
        let _garbage = document.apply(edit);
    }
}
