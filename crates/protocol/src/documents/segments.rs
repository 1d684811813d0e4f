//! A base with too many markers to be loaded.
//!
//! While a member is away nothing can be purged, and in a week a busy document gathers millions of markers. So once a
//! base has many, it takes no more edits: it becomes a *root*, and each later compaction adds a [`Segment`] beside it.
//! Root and segments together are the base. Segments that have become stable go into the root without their markers, and
//! when few are left the base is one document again.

use super::manifest::{Keep, Manifest, PartInfo, Query};
use crate::change::{Change, DocId, Index};
use crate::ledger::Checkpoint;
use crate::store::{self, Damaged, Kind, Slot, Store};
use driftline_text::{Document, Segment, Version};
use serde::{Deserialize, Serialize};

/// One segment of a base, as it lies on disk and crosses a link.
#[derive(Serialize, Deserialize)]
pub struct StoredSegment {
    /// What the manifest says of it.
    pub info: SegmentInfo,
    /// The checkpoint that the base holds with it. None if it takes the next segment too to get there.
    pub completes: Option<Checkpoint>,
    /// For [`Segment::from_bytes`].
    pub bytes: Vec<u8>,
}

impl StoredSegment {
    fn load(store: &mut Store, slot: Slot) -> Result<StoredSegment, Damaged> {
        store.try_load(slot)?.ok_or(Damaged)
    }
}

/// A segment that has just been made of a journal's changes.
pub struct Compacted {
    segment: Segment,
    at: Index,
    basis: Index,
}

impl Compacted {
    /// Checkpoint `at` covers them.
    pub fn of(changes: &[Change], at: Index) -> Compacted {
        let basis = changes.iter().map(|change| change.basis).fold(at, Index::min);
        Compacted { segment: Segment::of(changes.iter().flat_map(|change| &change.edits)), at, basis }
    }
}

/// What is known of a segment without reading it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SegmentInfo {
    /// A checkpoint that covers it.
    pub at: Index,
    /// The oldest basis of its changes. It names no marker of that checkpoint.
    pub basis: Index,
    /// Its length.
    pub bytes: u64,
}

impl PartInfo for SegmentInfo {
    const KIND: Kind = Kind::Segment;
    const IS_SLOW_TO_READ: bool = false;

    fn read(store: &mut Store, slot: Slot, query: Query) -> Result<Segment, Damaged> {
        let segment = Segment::from_bytes(&StoredSegment::load(store, slot)?.bytes).map_err(|_| Damaged)?;
        Ok(query.known.into_iter().fold(segment, Segment::without))
    }
}

/// The checkpoints of a root that is a base in its own right, with every marker that a later change may name.
#[derive(Clone, Serialize, Deserialize)]
pub struct WholeRoot {
    /// It holds exactly this one.
    pub at: Checkpoint,
    /// It may have lost the markers of this one.
    pub purged: Checkpoint,
}

/// All of a base but its root.
#[derive(Default, Serialize, Deserialize)]
pub struct Segments {
    /// The root has taken no edits since this checkpoint.
    pub root_at: Index,
    /// None once stable segments have gone into the root, or if its cut was not known any longer.
    pub whole_root: Option<WholeRoot>,
    pub(super) manifest: Manifest<SegmentInfo>,
}

impl Segments {
    /// For a root that has none yet.
    pub fn new(root_at: Index, whole_root: Option<WholeRoot>) -> Segments {
        Segments { root_at, whole_root, manifest: Manifest::default() }
    }

    /// Fails if the base has none, too.
    pub fn load(store: &mut Store, doc: DocId) -> Result<Segments, Damaged> {
        store.try_load(Kind::Segments.slot(doc.0))?.ok_or(Damaged)
    }

    pub(super) fn save(&self, store: &mut Store, doc: DocId) {
        store.rearrange(Kind::Segments.slot(doc.0), store::encode(self));
    }

    /// Saves it if a query has made summaries.
    pub(super) fn close(self, store: &mut Store, doc: DocId) {
        if self.manifest.has_grown {
            self.save(store, doc);
        }
    }

    /// Deletes those that the document has, if any. The log will say so, whether or not the disk has them yet.
    pub fn delete(store: &mut Store, doc: DocId) {
        Segments::load(store, doc).iter().flat_map(|it| it.manifest.slots()).for_each(|slot| store.forget(slot));
        store.delete(Kind::Segments.slot(doc.0));
    }

    /// Of the segments and their summaries.
    pub fn slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.manifest.slots()
    }

    /// How many there are. A root has none at first.
    pub fn count(&self) -> usize {
        self.manifest.parts().len()
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = SegmentInfo> + '_ {
        self.manifest.parts().iter().map(|part| part.info)
    }

    /// The one at this place.
    pub fn read(&self, store: &mut Store, at: usize) -> Result<StoredSegment, Damaged> {
        StoredSegment::load(store, self.manifest.parts()[at].slot())
    }

    /// Tells the one at this place from any other that this peer has had, and so stands for all before it too.
    pub fn identity(&self, at: usize) -> (u32, SegmentInfo) {
        let part = &self.manifest.parts()[at];
        (part.slot().number, part.info)
    }

    /// Writes the newest, which is `stored` decoded, and its summary. Unless a base lists them by the next start, they are
    /// deleted then.
    pub fn push(&mut self, store: &mut Store, stored: &StoredSegment, segment: Segment) {
        let slot = store.unused_slot(Kind::Segment);
        store.rearrange(slot, store::encode(stored));
        self.manifest.push(slot, stored.info);
        self.manifest.summarise_newest(store, segment);
    }

    /// The same for one that was made here.
    pub fn push_new(&mut self, store: &mut Store, new: Compacted, completes: Option<Checkpoint>) {
        let bytes = new.segment.to_bytes();
        let info = SegmentInfo { at: new.at, basis: new.basis, bytes: bytes.len() as u64 };
        self.push(store, &StoredSegment { info, completes, bytes }, new.segment);
    }

    /// Makes the larger summaries that have become due, so that no later turn has to make days' worth.
    pub fn summarise(&mut self, store: &mut Store) -> Result<(), Damaged> {
        self.net_change(store, &Version::default(), Query::everything(Keep::Named)).map(drop)
    }

    /// Adds `newer` segments, with their summaries.
    pub fn append(&mut self, newer: Segments) {
        self.manifest.append(newer.manifest);
    }

    /// For segments that no base will list.
    pub fn discard(self, store: &mut Store) {
        self.slots().for_each(|slot| store.forget(slot));
    }

    /// How many lie within checkpoint `at`, as far as their indexes show.
    pub fn count_within(&self, at: Index) -> usize {
        self.manifest.parts().partition_point(|part| part.info.at <= at)
    }

    /// The net change of all of them.
    pub(super) fn net_change(&mut self, store: &mut Store, named: &Version, query: Query) -> Result<Segment, Damaged> {
        self.manifest.net_change(store, 0..self.count(), named, Query { within: None, ..query })
    }

    /// The thin net change of those within checkpoint `at`. No summary is kept of it.
    pub(super) fn net_change_within(&mut self, store: &mut Store, at: Index) -> Result<Segment, Damaged> {
        let nothing = Version::default();
        self.manifest.net_change(store, 0..self.count_within(at), &nothing, Query::everything(Keep::Also(&nothing)))
    }

    /// The base as one document, with every marker.
    pub fn whole(&mut self, store: &mut Store, root: Document) -> Result<Document, Damaged> {
        let net = self.net_change(store, &Version::default(), Query::everything(Keep::All))?;
        let base = root.with_segment(net).map_err(|_| Damaged)?;
        Ok(if base.is_thin() { base.into_whole() } else { base })
    }

    /// Puts the first `count` into the root, and drops all the markers of that which no later one names. They and the
    /// root must be stable, and the base must have every change whose basis is older.
    pub(super) fn settle(&mut self, store: &mut Store, root: Document, count: usize) -> Result<Document, Damaged> {
        let (stable, later) = self.manifest.parts().split_at(count);
        let (root_at, mut named) = (stable.last().map_or(self.root_at, |last| last.info.at), Version::default());
        for part in later.iter().filter(|part| part.info.basis < root_at) {
            named.merge(&SegmentInfo::read(store, part.slot(), Query::everything(Keep::All))?.anchors());
        }
        let net = self.manifest.net_change(store, 0..count, &named, Query::everything(Keep::Also(&named)))?;
        let root = root.with_segment(net).map_err(|_| Damaged)?.settled(&named);
        self.manifest.remove(store, 0..count);
        (self.root_at, self.whole_root) = (root_at, None);
        Ok(root)
    }
}
