//! Bringing a neighbour's base up to date, and one's own.
//!
//! After days without a purge, a busy document's base is tens of megabytes. So each copy is let go as soon as the next
//! has been made from it.

use super::base::apply;
use super::entry::BaseFacts;
use super::{Haste, Library, News};
use crate::change::{DocId, Index};
use crate::codec::read_change;
use crate::ledger::Checkpoint;
use crate::store::Kind;
use driftline_text::{Document, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

/// What turns a document that holds `since` into the sender's base, or into a preview of it.
pub struct NetChange {
    /// Zero, with an empty cut, if this is the whole base.
    pub since: Checkpoint,
    pub at: Checkpoint,
    pub purged: Checkpoint,
    pub form: Form,
    pub bytes: Arc<Vec<u8>>,
}

/// A *delta* is coded against `since`. An *image* is a snapshot as it lies on disk: within a site, coding would take
/// longer than sending that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    Delta,
    Image,
    PreviewDelta,
    PreviewImage,
}

impl Form {
    pub fn is_preview(self) -> bool {
        matches!(self, Form::PreviewDelta | Form::PreviewImage)
    }
}

/// The images that are being sent, by document, checkpoint and purge. A gateway sends each to its whole site at once.
#[derive(Default)]
pub struct Images(BTreeMap<(DocId, Index, Index), Weak<Vec<u8>>>);

/// A net change was made for a base that this peer does not have, or no longer has.
#[derive(Debug)]
pub struct Unfit;

impl Library {
    /// For a neighbour at this site. None if the base is damaged.
    pub fn image(&mut self, doc: DocId) -> Option<NetChange> {
        let since = Checkpoint::default();
        if let Some(at) = self.preview(doc).cloned() {
            let bytes = self.load_preview(doc).snapshot_fast().into();
            return Some(NetChange { purged: since.clone(), since, at, form: Form::PreviewImage, bytes });
        }
        let (at, purged) = (self.level(doc).clone(), self.purge_level(doc).clone());
        let key = (doc, at.index, purged.index);
        self.images.0.retain(|_, bytes| bytes.strong_count() > 0);
        let bytes = match self.images.0.get(&key).and_then(Weak::upgrade) {
            Some(bytes) => bytes,
            None => {
                let bytes = Arc::new(self.settled_copy(doc)?.snapshot_fast());
                self.images.0.insert(key, Arc::downgrade(&bytes));
                bytes
            }
        };
        Some(NetChange { since, at, purged, form: Form::Image, bytes })
    }

    /// For a neighbour elsewhere, whose copy holds `level` and the changes in `have`. None if the base is damaged.
    pub fn delta(&mut self, doc: DocId, level: &Checkpoint, have: &Version, haste: Haste) -> Option<NetChange> {
        if let Some(at) = self.preview(doc).cloned() {
            // A preview can only be passed on whole, since it lacks markers that a net change might count on.
            let since = Checkpoint::default();
            let bytes = self.load_preview(doc).delta(&since.cut, &at.cut).into();
            return Some(NetChange { purged: since.clone(), since, at, form: Form::PreviewDelta, bytes });
        }
        let base = self.settled_copy(doc)?;
        let (at, purged) = (self.level(doc).clone(), self.purge_level(doc).clone());
        // What was purged here can no longer be told as a change.
        let since = if purged.index > level.index { Checkpoint::default() } else { level.clone() };
        let (form, bytes) = match self.thin_out(doc, &base, &since.cut, have, haste) {
            Some(bytes) => (Form::PreviewDelta, bytes),
            None => (Form::Delta, base.delta(&since.cut, &at.cut)),
        };
        Some(NetChange { since, at, purged, form, bytes: bytes.into() })
    }

    /// The document at its level. That is a fold, unless writing a large base again would gain little.
    fn settled_copy(&mut self, doc: DocId) -> Option<Document> {
        if !self.is_large(doc) || self.entry(doc).base.purged < self.purge_level(doc).index {
            return self.fold(doc);
        }
        self.copy_at(doc, &self.level(doc).clone())
    }

    /// Replaces the base, unless it is as new already.
    pub fn install(&mut self, doc: DocId, change: NetChange) -> Result<(), Unfit> {
        let NetChange { since, at, mut purged, form, bytes } = change;
        let (preview, purged_there) = (form.is_preview(), purged.index);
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
        let base = match form {
            Form::Image | Form::PreviewImage => {
                let mut base = Document::from_snapshot(&bytes).map_err(|_| Unfit)?;
                if purged.index > purged_there && !preview {
                    base.purge(&purged.cut);
                }
                base
            }
            Form::Delta | Form::PreviewDelta => {
                if since.index > Index(0) && purged.index > since.index {
                    return Err(Unfit);
                }
                let old = self.copy_at(doc, &since).ok_or(Unfit)?;
                old.with_delta(&since.cut, &at.cut, &purged.cut, &bytes).map_err(|_| Unfit)?
            }
        };
        drop(bytes);
        if preview {
            return self.install_preview(doc, base, since.index, &at);
        }
        self.counts.bump(if since.index > Index(0) { "base by net change" } else { "base by snapshot" });
        self.install_base(doc, base, &at, &purged);
        Ok(())
    }

    /// The base, with the journal's changes up to `at`.
    fn copy_at(&mut self, doc: DocId, at: &Checkpoint) -> Option<Document> {
        if at.index == Index(0) {
            return Some(Document::new());
        }
        let mut copy = self.load_base(doc)?;
        self.scan_journal(doc, |mut record, span| {
            if at.cut.covers(span) {
                read_change(&mut record).iter().for_each(|change| apply(&mut copy, change));
            }
        });
        Some(copy)
    }

    fn install_base(&mut self, doc: DocId, base: Document, at: &Checkpoint, purged: &Checkpoint) {
        self.news.push(News::Base(doc, self.shown(doc).clone()));
        self.progress.keep_cut(&mut self.store, at);
        self.progress.keep_cut(&mut self.store, purged);
        let (bytes, journal) = self.split_journal(doc, &at.cut, drop);
        let facts = BaseFacts { at: at.index, changed: at.index, purged: purged.index, ..BaseFacts::default() };
        let snapshot = self.adopt(doc, &base, facts, journal);
        let wall = self.wall;
        let entry = self.entry_mut(doc);
        (entry.exists, entry.damaged, entry.changed) = (true, false, wall);
        self.store.put_large(Kind::Base.slot(doc.0), snapshot);
        self.store.put_large(Kind::Journal.slot(doc.0), bytes);
        self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
        if self.preview(doc).is_some_and(|preview| preview.index <= at.index) {
            self.drop_preview(doc);
        }
        if self.preview(doc).is_none() {
            self.show_base(doc, base);
        }
    }
}
