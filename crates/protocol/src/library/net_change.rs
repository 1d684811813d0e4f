//! Making what brings a neighbour's base up to date.
//!
//! After days without a purge, a busy document's base is tens of megabytes. So each copy is let go as soon as the next
//! has been made from it.

use super::base::apply;
use super::{Haste, Library, News};
use crate::change::{DocId, Index};
use crate::chore::Pending;
use crate::config::Limits;
use crate::ledger::Checkpoint;
use crate::time::Time;
use driftline_text::{Document, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

const CODED_DELTA_WAIT: Duration = Duration::from_secs(15 * 60);
const MARKERS_PER_REPLAYED: u64 = 256;

/// What turns a document that holds `since` into the sender's base, or into a preview of it.
pub struct NetChange {
    /// Zero, with an empty cut, if this is the whole base.
    pub since: Checkpoint,
    pub at: Checkpoint,
    pub purged: Checkpoint,
    pub form: Form,
    pub bytes: Arc<Vec<u8>>,
}

impl NetChange {
    pub(super) fn whole_preview(at: Checkpoint, form: Form, bytes: Vec<u8>) -> NetChange {
        NetChange { since: Checkpoint::default(), at, purged: Checkpoint::default(), form, bytes: bytes.into() }
    }

    /// Whether its receiver will take it. A delta's header says what it unpacks to, and an image does not unpack.
    pub fn is_within(&self, limits: &Limits) -> bool {
        match self.form {
            Form::Delta | Form::PreviewDelta => Document::unpacked_bytes(&self.bytes) <= limits.unpacked_delta_bytes,
            Form::Image | Form::PreviewImage => Document::is_fast_snapshot(&self.bytes),
            Form::Missing => self.bytes.is_empty(),
        }
    }
}

/// A *delta* is coded against `since`. An *image* is a snapshot as it lies on disk: within a site, coding would take
/// longer than sending that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    Delta,
    Image,
    PreviewDelta,
    PreviewImage,
    /// No bytes: the sender's base is damaged, and the receiver is to do without.
    Missing,
}

impl Form {
    pub fn is_preview(self) -> bool {
        matches!(self, Form::PreviewDelta | Form::PreviewImage)
    }
}

/// The images that are being sent, by document, checkpoint and purge. A gateway sends each to its whole site at once.
#[derive(Default)]
pub struct Images(BTreeMap<(DocId, Index, Index), Weak<Vec<u8>>>);

/// A large document's delta, which is coded as a chore and waits here until a feed asks for it again.
pub struct Coding {
    /// The document, and the neighbour's level and haste.
    asked: (DocId, Index, Haste),
    change: NetChange,
    bytes: Pending<Vec<u8>>,
    done: Option<Time>,
}

impl Library {
    /// For a newcomer, which a damaged document must not hold up. None if it is not damaged.
    pub fn missing(&self, doc: DocId) -> Option<NetChange> {
        let (at, (since, purged, bytes)) = (self.level(doc).clone(), Default::default());
        let is_missing = self.is_damaged(doc) && at.index >= self.least_base(doc);
        is_missing.then_some(NetChange { since, at, purged, form: Form::Missing, bytes })
    }

    /// For a neighbour at this site. None if the base is damaged.
    pub fn image(&mut self, doc: DocId) -> Option<NetChange> {
        if let Some(at) = self.preview(doc).cloned() {
            return Some(NetChange::whole_preview(at, Form::PreviewImage, self.load_preview(doc).snapshot_fast()));
        }
        let (at, purged) = (self.level(doc).clone(), self.purge_level(doc).clone());
        let key = (doc, at.index, purged.index);
        self.images.0.retain(|_, bytes| bytes.strong_count() > 0);
        let bytes = match self.images.0.get(&key).and_then(Weak::upgrade) {
            Some(bytes) => bytes,
            None => {
                let bytes = Arc::new(self.settled_image(doc)?);
                self.images.0.insert(key, Arc::downgrade(&bytes));
                bytes
            }
        };
        Some(NetChange { since: Checkpoint::default(), at, purged, form: Form::Image, bytes })
    }

    /// For a neighbour elsewhere, whose copy holds `level` and the changes in `have`. None if the base is damaged, or
    /// if it will take until [`News::Coded`].
    pub fn delta(&mut self, doc: DocId, level: &Checkpoint, have: &Version, haste: Haste) -> Option<NetChange> {
        if let Some(at) = self.preview(doc).cloned() {
            // A preview can only be passed on whole, since it lacks markers that a net change might count on.
            let bytes = self.load_preview(doc).delta(&Version::default(), &at.cut, &Version::default());
            return Some(NetChange::whole_preview(at, Form::PreviewDelta, bytes));
        }
        let asked = (doc, level.index, haste);
        if let Some(at) = self.codings.iter().position(|coding| coding.asked == asked) {
            let Coding { change, bytes, .. } = self.codings[at].done.map(|_| self.codings.swap_remove(at))?;
            return Some(NetChange { bytes: bytes.result().into(), ..change });
        }
        let must_wait = self.is_large(doc) && self.is_coding();
        if must_wait && haste == Haste::None {
            return None;
        }
        let base = self.settled_copy(doc)?;
        let (at, purged) = (self.level(doc).clone(), self.purge_level(doc).clone());
        // What was purged here can no longer be told as a change, and nor can a write-off.
        let is_beyond_change = purged.index > level.index || !self.write_offs(level.index, at.index).is_empty();
        let since = if is_beyond_change { Checkpoint::default() } else { level.clone() };
        let mut change = NetChange { since, at, purged, form: Form::Delta, bytes: Arc::default() };
        if let Some(preview) = self.thin_out(doc, &base, &change, have, haste) {
            return Some(preview);
        }
        let [since, at, stable] = [&change.since, &change.at, &change.purged].map(|it| it.cut.clone());
        let (markers, code) = (base.markers(), move || base.into_delta(&since, &at, &stable));
        if !self.is_large(doc) {
            change.bytes = code().into();
            return Some(change);
        }
        if !must_wait {
            let bytes = Pending::queue(&mut self.chores, markers, code);
            self.codings.push(Coding { asked, change, bytes, done: None });
            self.counts.bump("delta coded as a chore");
        }
        None
    }

    /// Then a large base is in memory already, and whatever can wait does not load another.
    pub fn is_coding(&self) -> bool {
        self.codings.iter().any(|coding| coding.done.is_none())
    }

    /// Tells the feeds of the deltas that are done, and forgets those that nobody came back for.
    pub fn review_codings(&mut self) {
        for coding in self.codings.iter_mut().filter(|coding| coding.done.is_none() && coding.bytes.is_done()) {
            coding.done = Some(self.now);
            self.news.push(News::Coded);
        }
        self.codings.retain(|coding| coding.done.is_none_or(|done| self.now - done < CODED_DELTA_WAIT));
    }

    /// How many settled changes a neighbour may lack and still get them one by one. A net change takes both ends through
    /// every marker, however little it says.
    pub fn most_replayed(&self, doc: DocId) -> usize {
        let for_markers = if self.is_large(doc) { self.entry(doc).base.markers / MARKERS_PER_REPLAYED } else { 0 };
        self.thresholds.replay_changes.max(for_markers as usize)
    }

    /// A base that has only just come can go on as it is.
    fn settled_image(&mut self, doc: DocId) -> Option<Vec<u8>> {
        let base = self.entry(doc).base;
        if base.at > Index(0)
            && !base.is_incomplete
            && (base.at, base.purged) == (self.level(doc).index, self.purge_level(doc).index)
        {
            return self.read_base(doc, |bytes| Some(bytes.into_owned()));
        }
        Some(self.settled_copy(doc)?.into_snapshot_fast())
    }

    /// The document at its level. That is a fold, unless writing a large base again would gain little.
    fn settled_copy(&mut self, doc: DocId) -> Option<Document> {
        if self.entry(doc).base.is_incomplete {
            return None;
        }
        if !self.is_large(doc) || self.entry(doc).base.purged < self.purge_level(doc).index {
            return self.fold(doc).and_then(|()| self.load_base(doc));
        }
        self.copy_at(doc, &self.level(doc).clone())
    }

    /// The base, with the journal's changes up to `at`.
    pub(super) fn copy_at(&mut self, doc: DocId, at: &Checkpoint) -> Option<Document> {
        if at.index == Index(0) {
            return Some(Document::new());
        }
        let mut copy = self.load_base(doc)?;
        self.for_each_change(doc, |span| at.cut.covers(span), |change| apply(&mut copy, &change));
        Some(copy)
    }
}
