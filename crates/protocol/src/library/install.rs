//! Taking a base or a preview from a neighbour. A large one is decoded as a chore.

use super::entry::BaseFacts;
use super::{Form, Library, NetChange, News};
use crate::change::{DocId, Index, highest_clock};
use crate::chore::Pending;
use crate::ledger::Checkpoint;
use crate::store::Kind;
use driftline_text::Document;
use std::borrow::Cow;
use std::sync::Arc;

/// A net change was made for a base that this peer does not have, or no longer has.
#[derive(Debug)]
pub struct Unfit;

/// A net change that is being decoded.
pub struct Installing {
    doc: DocId,
    since: Index,
    at: Checkpoint,
    purged: Checkpoint,
    preview: bool,
    decoded: Pending<Option<Document>>,
}

impl Installing {
    pub fn is_decoded(&self) -> bool {
        self.decoded.is_done()
    }
}

impl Library {
    /// None if the document is as new already.
    pub fn begin_install(&mut self, doc: DocId, change: NetChange) -> Result<Option<Installing>, Unfit> {
        let NetChange { since, at, purged: purged_there, form, bytes } = change;
        if form == Form::Missing {
            return self.do_without(doc, &at).map(|()| None);
        }
        let preview = form.is_preview();
        let Some(purged) = self.purge_for(doc, &at, &purged_there, preview)? else { return Ok(None) };
        let old = match form {
            Form::Image | Form::PreviewImage | Form::Missing => None,
            _ if since.index > Index(0) && purged.index > since.index => return Err(Unfit),
            _ if since.index > Index(0) && self.entry(doc).base.purged > purged_there.index => {
                // It counts on markers that have gone here, and its sender may stay that far behind.
                self.counts.bump("delta for a base that was purged further");
                self.entry_mut(doc).needs_markers = true;
                return Err(Unfit);
            }
            Form::Delta | Form::PreviewDelta => Some(self.copy_at(doc, &since).ok_or(Unfit)?),
        };
        // A marker takes about a byte of a delta, and four of an image.
        let markers = old.as_ref().map_or(bytes.len() as u64 / 4, |old| old.markers() + bytes.len() as u64);
        let [from, to, stable] = [&since, &at, &purged_there].map(|checkpoint| checkpoint.cut.clone());
        let decode = move || match old {
            Some(old) => old.with_delta(&from, &to, &stable, &bytes).ok(),
            None => Document::from_snapshot(Arc::unwrap_or_clone(bytes)).ok(),
        };
        let decoded = match markers > self.thresholds.many_markers {
            true => {
                self.shed_views();
                Pending::queue(&mut self.chores, markers, decode)
            }
            false => Pending::done(decode()),
        };
        Ok(Some(Installing { doc, since: since.index, at, purged: purged_there, preview, decoded }))
    }

    /// Replaces the base, unless it has become as new meanwhile.
    pub fn finish_install(&mut self, installing: Installing) -> Result<(), Unfit> {
        let Installing { doc, since, at, purged: purged_before, preview, decoded } = installing;
        let Some(purged) = self.purge_for(doc, &at, &purged_before, preview)? else { return Ok(()) };
        let Some(mut base) = decoded.result().filter(|base| base.clock() <= highest_clock(self.read())) else {
            self.entry_mut(doc).needs_markers = true;
            return Err(Unfit);
        };
        self.entry_mut(doc).needs_markers &= preview;
        self.compare_across_write_offs(doc, &base, at.index);
        if preview {
            return self.install_preview(doc, base, since, &at);
        }
        if purged.index > purged_before.index {
            base.purge(&purged.cut);
        }
        self.counts.bump(if since > Index(0) { "base by net change" } else { "base by snapshot" });
        self.install_base(doc, base, &at, &purged);
        Ok(())
    }

    /// Takes a document to be at this checkpoint, and as damaged here as it is on the neighbour that could not send it.
    fn do_without(&mut self, doc: DocId, at: &Checkpoint) -> Result<(), Unfit> {
        if at.index > self.progress.newest.index || self.held().index > Index(0) {
            return Err(Unfit);
        }
        if at.index > self.level(doc).index {
            self.counts.bump("joined without a document");
            self.news.extend([News::Base(doc, self.shown(doc).clone()), News::Lost]);
            self.progress.keep_cut(&mut self.store, at);
            let least = self.least_base(doc).max(at.index);
            self.entry_mut(doc).base.at = at.index;
            self.mark_incomplete(doc, least);
            self.replace_view(doc, None);
        }
        Ok(())
    }

    /// How far a copy at this checkpoint is to be purged here. None if it would bring nothing.
    fn purge_for(
        &mut self,
        doc: DocId,
        at: &Checkpoint,
        purged: &Checkpoint,
        preview: bool,
    ) -> Result<Option<Checkpoint>, Unfit> {
        let known = if preview { self.shown(doc) } else { self.level(doc) };
        if at.index <= known.index && (preview || !self.entry(doc).damaged) {
            self.entry_mut(doc).needs_markers &= preview;
            return Ok(None);
        }
        if at.index < self.least_base(doc) || at.index > self.progress.newest.index || purged.index > at.index {
            return Err(Unfit);
        }
        if self.deferral.is_some() && purged.index > self.progress.stable {
            // Its sender has yet to say how far it has purged, so changes here may still name those markers.
            return Err(Unfit);
        }
        let further = self.purge_level(doc).index > purged.index && at.index >= self.level(doc).index;
        Ok(Some(if further { self.purge_level(doc) } else { purged }.clone()))
    }

    pub(super) fn install_base(&mut self, doc: DocId, base: Document, at: &Checkpoint, purged: &Checkpoint) {
        self.news.push(News::Base(doc, self.shown(doc).clone()));
        self.progress.keep_cut(&mut self.store, at);
        self.progress.keep_cut(&mut self.store, purged);
        self.keep_for_reports(doc, |span| at.cut.covers(span));
        let (entries, journal) = self.split_journal(doc, &at.cut, drop);
        let facts = BaseFacts { at: at.index, changed: at.index, purged: purged.index, ..BaseFacts::default() };
        if base.markers() > self.thresholds.many_markers {
            self.shed_views();
        }
        let snapshot = self.adopt(doc, Cow::Borrowed(&base), facts, journal);
        if self.is_damaged(doc) {
            // Tidying has passed it by, and no further checkpoint need come.
            self.tidy_after_checkpoint();
        }
        let entry = self.entry_mut(doc);
        (entry.exists, entry.damaged) = (true, false);
        self.store.put_large(Kind::Base.slot(doc.0), snapshot);
        self.store.put_large(Kind::Journal.slot(doc.0), entries);
        self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
        if self.preview(doc).is_some_and(|preview| preview.index <= at.index) {
            self.drop_preview(doc);
        }
        if self.preview(doc).is_none() {
            self.show_base(doc, base);
        }
    }
}
