//! What a [write-off](crate::ledger::WriteOff) means for the documents.
//!
//! Its checkpoint has the old cut, but holding those ids no longer means holding the checkpoint: each document is as
//! the peer that proposed it had it. So every other peer takes every base whole, as after a long absence, and holds the
//! checkpoint only when a neighbour says so. Whoever turns out to have had more gets that text as a report.

use super::entry::BaseFacts;
use super::{Library, News};
use crate::api::{Kept, Lost, Witness};
use crate::change::{Change, DocId, Index};
use crate::ledger::{Checkpoint, WriteOff};
use crate::store::Kind;
use driftline_text::{Document, Edit, Version};

impl Library {
    /// The write-offs that a copy passes on its way from one checkpoint to another, oldest first.
    pub(super) fn write_offs(&self, from: Index, to: Index) -> &[WriteOff] {
        let all = &self.progress.write_offs[..];
        let after = |index| all.partition_point(|write_off| write_off.index <= index);
        all.get(after(from)..after(to)).unwrap_or_default()
    }

    /// This peer proposed the write-off that made `checkpoint`, and so holds it with whatever it has.
    pub fn stand_for(&mut self, checkpoint: Checkpoint) {
        self.counts.bump("cut written off");
        self.witness(|library| {
            let kept = |doc| Kept {
                checkpoint: library.shown(doc).index,
                ids: library.shown_ids(doc),
                was_preview: library.preview(doc).is_some(),
            };
            Witness::WrittenOff {
                checkpoint: checkpoint.index,
                cut: checkpoint.cut.clone(),
                docs: library.docs().map(|doc| (library.name(doc).clone(), kept(doc))).collect(),
            }
        });
        for doc in self.docs().collect::<Vec<_>>() {
            // A stranded change may have been issued again, and cut, on disks that are gone.
            if let Some(copy) = self.shows_old_copy(doc).then(|| self.fleet_copy(doc)).flatten() {
                self.compare_across_write_offs(doc, &copy, checkpoint.index);
            }
            if self.preview(doc).is_some() {
                self.make_preview_the_base(doc, &checkpoint);
            }
            self.news.push(News::Base(doc, self.shown(doc).clone()));
        }
        self.note_held(checkpoint);
    }

    /// Its markers will never come, so the changes that need them can never be placed.
    fn make_preview_the_base(&mut self, doc: DocId, at: &Checkpoint) {
        // All that was outside the cut has been withdrawn.
        let Some(copy) = self.fleet_copy(doc) else { return };
        let (hidden, mut text) = (self.previews[&doc].hidden.clone(), String::new());
        let note = |change: Change| text.extend(change.edits.iter().filter_map(inserted));
        self.for_each_change(doc, |span| hidden.touches(span), note);
        self.report_written_off(doc, text);
        self.install_base(doc, copy.into_whole(), at, &Checkpoint::default());
    }

    /// Reports the text that this peer has, and that `newer`, a copy as of checkpoint `at`, lacks through a write-off.
    pub(super) fn compare_across_write_offs(&mut self, doc: DocId, newer: &Document, at: Index) {
        let passed = self.write_offs(self.shown(doc).index, at);
        if passed.is_empty() || !self.entry(doc).exists {
            return;
        }
        let mut ids: Version = passed.iter().flat_map(|write_off| write_off.ids.spans()).collect();
        let mut text = String::new();
        let old_copy = self.shows_old_copy(doc).then(|| self.visible_copy(doc)).flatten();
        for copy in self.fleet_copy(doc).into_iter().chain(old_copy) {
            let missing = copy.missing_from(newer, &ids);
            text.extend(missing.iter().map(|(_, text)| text.as_str()));
            ids = ids.without(&missing.iter().map(|&(span, _)| span).collect());
        }
        self.report_written_off(doc, text);
    }

    /// On coming to hold `checkpoint`: a document for which no base came is one that was written off altogether.
    pub(super) fn drop_written_off_docs(&mut self, checkpoint: Index) {
        let Some(index) = self.write_offs(self.held().index, checkpoint).last().map(|it| it.index) else { return };
        for doc in self.docs_where(|entry| entry.exists && !entry.damaged && entry.base.at < index).collect::<Vec<_>>()
        {
            self.compare_across_write_offs(doc, &Document::new(), checkpoint);
            let older = self.changes(doc, |_| true).into_iter().filter(|change| change.basis < index);
            let (entries, journal) = self.split_journal(doc, &older.map(|change| change.span()).collect(), drop);
            self.store.put_entries(Kind::Journal.slot(doc.0), entries);
            self.drop_preview(doc);
            let entry = self.entry_mut(doc);
            (entry.base, entry.journal, entry.needs_markers) = (BaseFacts::default(), journal, false);
            self.store.delete(Kind::Base.slot(doc.0));
            self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
            // Folds are not in the log, and a crash must not bring one back.
            self.store.want_flush();
            self.replace_view(doc, None);
            if !self.stranded.contains_key(&doc) {
                self.forget_if_unwritten(doc);
            }
        }
    }

    fn report_written_off(&mut self, doc: DocId, text: String) {
        if !text.is_empty() {
            self.counts.bump("written-off text reported");
            self.report_loss(Some(doc), Lost::Text(text));
        }
    }
}

fn inserted(edit: &Edit) -> Option<&str> {
    if let Edit::Insert { text, .. } = edit { Some(text) } else { None }
}
