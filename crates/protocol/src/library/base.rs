//! Bases: folding the journal into one, and bringing one up to date by its net change.

use super::entry::BaseFacts;
use super::journal::Journal;
use super::{Haste, Library, News};
use crate::api::Witness;
use crate::change::{Change, DocId, Index};
use crate::ledger::Checkpoint;
use crate::store::Kind;
use driftline_text::{Document, Version};

/// What turns a document that holds `since` into the sender's base.
pub struct NetChange {
    /// Zero, with an empty cut, if this is the whole base.
    pub since: Checkpoint,
    pub at: Checkpoint,
    pub purged: Checkpoint,
    pub preview: bool,
    /// The bytes are a snapshot as it lies on disk.
    pub plain: bool,
    pub bytes: Vec<u8>,
}

/// A net change was made for a base that this peer does not have, or no longer has.
#[derive(Debug)]
pub struct Unfit;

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
        self.entry(doc).base.changed > level || self.preview(doc).is_some_and(|at| at.index > level)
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

    /// None if it is damaged.
    pub(super) fn load_base(&mut self, doc: DocId) -> Option<Document> {
        if self.entry(doc).base.at == Index(0) {
            return Some(Document::new());
        }
        let bytes = self.store.try_read(Kind::Base.slot(doc.0)).ok().flatten();
        let base = bytes.and_then(|bytes| Document::from_own_snapshot(&bytes).ok());
        if base.is_none() && !std::mem::replace(&mut self.entry_mut(doc).damaged, true) {
            self.counts.bump("damaged base");
            self.news.push(News::Lost);
        }
        base
    }

    /// Moves into the base what the held cut covers, purges it, and returns it.
    pub(super) fn fold(&mut self, doc: DocId) -> Option<Document> {
        let (at, purge, old) = (self.level(doc).clone(), self.purge_level(doc).clone(), self.entry(doc).base);
        let mut base = self.load_base(doc)?;
        let mut changed = old.changed;
        let (bytes, journal) = self.split_journal(doc, &at.cut, |change| {
            apply(&mut base, &change);
            changed = at.index;
        });
        let purges = old.purged < purge.index && old.purged < changed;
        if changed == old.changed && !purges {
            return Some(base);
        }
        let markers = base.markers();
        if purge.index > Index(0) {
            base.purge(&purge.cut);
        }
        if base.markers() < markers {
            self.witness(|library| Witness::Discarded { doc: library.name(doc).clone(), checkpoint: purge.index });
        }
        let snapshot = self.adopt(doc, &base, BaseFacts { at: at.index, changed, purged: purge.index, ..old }, journal);
        self.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.store.rearrange(Kind::Journal.slot(doc.0), bytes);
        self.store.rearrange(Kind::Entry.slot(doc.0), self.entry_record(doc));
        Some(base)
    }

    /// For a neighbour whose copy holds `level`, and the changes in `have`. None if the base is damaged.
    pub fn net_change(&mut self, doc: DocId, level: &Checkpoint, have: &Version, haste: Haste) -> Option<NetChange> {
        if let Some(at) = self.preview(doc) {
            return Some(self.pass_on_preview(doc, at.clone(), haste));
        }
        let base = self.fold(doc)?;
        let (at, purged) = (self.level(doc).clone(), self.purge_level(doc).clone());
        if haste == Haste::Local {
            let (since, bytes) = (Checkpoint::default(), base.snapshot_fast());
            return Some(NetChange { since, at, purged, preview: false, plain: true, bytes });
        }
        // What was purged here can no longer be told as a change.
        let since = if purged.index > level.index { Checkpoint::default() } else { level.clone() };
        let preview = self.thin_out(doc, &base, &since.cut, have, haste);
        let (preview, bytes) = (preview.is_some(), preview.unwrap_or_else(|| base.delta(&since.cut, &at.cut)));
        Some(NetChange { since, at, purged, preview, plain: false, bytes })
    }

    /// Replaces the base, unless it is as new already.
    pub fn install(&mut self, doc: DocId, change: NetChange) -> Result<(), Unfit> {
        let NetChange { since, at, mut purged, preview, plain, bytes } = change;
        let purged_there = purged.index;
        self.entry_mut(doc).needs_markers &= preview;
        let damaged = self.entry(doc).damaged;
        let known = if preview { self.shown(doc) } else { self.level(doc) };
        if at.index <= known.index && (preview || !damaged) {
            return Ok(());
        }
        if at.index < self.entry(doc).base.at || at.index > self.progress.newest.index || purged.index > at.index {
            return Err(Unfit);
        }
        if self.purge_level(doc).index > purged.index && at.index >= self.level(doc).index {
            purged = self.purge_level(doc).clone();
        }
        let mut old = Document::new();
        if since.index > Index(0) {
            if purged.index > since.index {
                return Err(Unfit);
            }
            old = self.load_base(doc).ok_or(Unfit)?;
            self.changes(doc, |span| since.cut.covers(span)).iter().for_each(|change| apply(&mut old, change));
        }
        let base = if plain {
            let mut base = Document::from_snapshot(&bytes).map_err(|_| Unfit)?;
            if purged.index > purged_there && !preview {
                base.purge(&purged.cut);
            }
            base
        } else {
            old.with_delta(&since.cut, &at.cut, &purged.cut, &bytes).map_err(|_| Unfit)?
        };
        if preview {
            return self.install_preview(doc, base, since.index, &at);
        }
        self.counts.bump(if since.index > Index(0) { "base by net change" } else { "base by snapshot" });

        self.news.push(News::Base(doc, self.shown(doc).clone()));
        self.progress.keep_cut(&mut self.store, &at);
        self.progress.keep_cut(&mut self.store, &purged);
        let (bytes, journal) = self.split_journal(doc, &at.cut, drop);
        let facts = BaseFacts { at: at.index, changed: at.index, purged: purged.index, ..BaseFacts::default() };
        let snapshot = self.adopt(doc, &base, facts, journal);
        let wall = self.wall;
        let entry = self.entry_mut(doc);
        (entry.exists, entry.damaged, entry.changed) = (true, false, wall);
        self.store.put(Kind::Base.slot(doc.0), &snapshot);
        self.store.put(Kind::Journal.slot(doc.0), &bytes);
        self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
        if self.preview(doc).is_some_and(|preview| preview.index <= at.index) {
            self.drop_preview(doc);
        }
        if self.preview(doc).is_none() {
            self.show_base(doc, base);
        }
        Ok(())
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
        let snapshot = self.adopt(doc, base, facts, Journal::default());
        self.store.rearrange(Kind::Base.slot(doc.0), snapshot);
        self.ensure_exists(doc);
    }

    /// Brings the entry in line with a new base, and returns its snapshot.
    fn adopt(&mut self, doc: DocId, base: &Document, facts: BaseFacts, journal: Journal) -> Vec<u8> {
        let (snapshot, now) = (base.snapshot_fast(), self.now);
        let entry = self.entry_mut(doc);
        if facts.purged > entry.base.purged {
            entry.untidy_since = now;
        }
        let (bytes, live_bytes, markers) = (snapshot.len() as u64, base.live_bytes() as u64, base.markers());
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
