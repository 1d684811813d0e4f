//! A base with too many markers to be loaded.
//!
//! While a member is away nothing can be purged, and in a week a busy document gathers millions of markers. So once a
//! base would have many, its snapshot takes no more edits. That is then its *root*, and each compaction adds a [`Segment`]
//! beside it. Root and segments together are the base, and still hold exactly a cut.
//!
//! Segments that have become stable are *settled*: they go into the root without their markers. When few markers are
//! left, the base is one snapshot again.

use super::manifest::{Manifest, SegmentInfo, Stop, StoredSegment};
use super::packing::stored_snapshot;
use super::summaries::Keep;
use crate::change::{Change, DocId, Index};
use crate::codec::encode_version;
use crate::ledger::Checkpoint;
use crate::store::{self, Damaged, Kind, Slot, Store, StoreLoss};
use driftline_rules::Rule;
use driftline_text::{Document, Segment, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A copy that may lack markers which its base or journal has.
pub struct ThinCopy {
    /// Any insert whose anchor it has lands where it would among all the markers.
    pub document: Document,
    /// How many it lacks. None if it is the whole copy.
    pub missing: Option<u64>,
}

impl ThinCopy {
    /// One that lacks none.
    pub fn whole(document: Document) -> ThinCopy {
        ThinCopy { document, missing: None }
    }

    /// Including those that it lacks.
    pub fn markers(&self) -> u64 {
        self.document.markers() + self.missing.unwrap_or(0)
    }
}

/// One that is in no base yet.
pub(super) struct NewSegment {
    pub info: SegmentInfo,
    pub bytes: Vec<u8>,
    pub summary: Option<Vec<u8>>,
}

/// Turns changes into segments as they are read from a journal, which may be days long.
pub(super) struct SegmentMaker {
    at: Index,
    most_edits: usize,
    changes: Vec<Change>,
    edits: usize,
    made: Vec<NewSegment>,
}

impl SegmentMaker {
    /// For changes that checkpoint `at` covers.
    pub fn new(at: Index, most_edits: usize) -> SegmentMaker {
        SegmentMaker { at, most_edits, changes: Vec::new(), edits: 0, made: Vec::new() }
    }

    pub fn take(&mut self, change: Change) {
        if self.edits >= self.most_edits {
            self.end_segment();
        }
        self.edits += change.edits.len();
        self.changes.push(change);
    }

    fn end_segment(&mut self) -> Segment {
        let changes = std::mem::take(&mut self.changes);
        self.edits = 0;
        let basis = changes.iter().map(|change| change.basis).fold(self.at, Index::min);
        let segment = Segment::of(changes.iter().flat_map(|change| &change.edits));
        drop(changes);
        let bytes = segment.to_bytes();
        let info = SegmentInfo { at: self.at, basis, bytes: bytes.len() as u64, stop: None };
        self.made.push(NewSegment { info, bytes, summary: None });
        segment
    }

    /// Only the newest comes with its summary, since those of a long journal would take much memory.
    pub fn finish(mut self) -> Vec<NewSegment> {
        if !self.changes.is_empty() {
            let summary = self.end_segment().thinned(&Version::default()).to_bytes_fast();
            self.made.last_mut().expect("it was just made").summary = Some(summary);
        }
        self.made
    }
}

/// All of a base but its root.
#[derive(Serialize, Deserialize)]
pub struct Segments {
    /// The root has taken no edits since this checkpoint.
    pub root_at: Index,
    /// The [checksum](Document::checksum) of the whole base.
    pub checksum: u32,
    /// Lists the segments.
    pub manifest: Manifest,
}

impl Segments {
    /// For a root that has none yet.
    pub(super) fn new(doc: DocId, root_at: Index) -> Segments {
        Segments { root_at, checksum: 0, manifest: Manifest::new(doc) }
    }

    /// Fails if the base has none, too.
    pub(super) fn load(store: &mut Store, doc: DocId) -> Result<Segments, Damaged> {
        store.try_load(Kind::Segments.slot(doc.0))?.ok_or(Damaged)
    }

    pub(super) fn save(&self, store: &mut Store, doc: DocId) {
        store.rearrange(Kind::Segments.slot(doc.0), store::encode(self));
    }

    /// Adds them as its newest.
    pub(super) fn extend(&mut self, store: &mut Store, new: impl IntoIterator<Item = NewSegment>) {
        new.into_iter().for_each(|NewSegment { info, bytes, summary }| self.manifest.push(store, info, bytes, summary));
    }

    /// The base with every marker.
    pub(super) fn whole(&mut self, store: &mut Store, root: Document) -> Result<Document, Damaged> {
        let all = 0..self.manifest.count();
        root.with_segment(self.manifest.net_change(store, all, &Version::default(), Keep::All)?).map_err(|_| Damaged)
    }

    /// The base with the markers of its root, and those that are `named` or in `keep`.
    pub(super) fn thin(
        &mut self,
        store: &mut Store,
        root: Document,
        named: &Version,
        keep: &Version,
    ) -> Result<ThinCopy, Damaged> {
        let keep = if keep.is_empty() { Keep::Named } else { Keep::Also(keep) };
        let net = self.manifest.net_change(store, 0..self.manifest.count(), named, keep)?;
        let missing = net.is_thin().then_some(net.dropped_markers());
        Ok(ThinCopy { document: root.with_segment(net).map_err(|_| Damaged)?, missing })
    }

    /// The characters that a peer has seen while it held checkpoint `at` and the changes in `held`, but for those of the root.
    /// Without `held`, it is taken to have had the first segment after that checkpoint.
    pub(super) fn seen_at(&mut self, store: &mut Store, at: Index, held: Option<&Version>) -> Result<Version, Damaged> {
        let (within, count, nothing) = (self.manifest.count_within(at), self.manifest.count(), Version::default());
        let mut seen = self.manifest.net_change(store, 0..within, &nothing, Keep::Also(&nothing))?.live();
        let later = within..if held.is_some() { count } else { count.min(within + 1) };
        let later = self.manifest.net_change(store, later, &nothing, Keep::Also(&nothing))?;
        seen.merge(&held.map_or_else(|| later.ids().clone(), |held| later.ids().intersection(held)));
        Ok(seen)
    }

    /// Lets a transfer end after the newest segment. The base holds `at` there, and has lost the markers of `purged`.
    pub(super) fn stop_at(&mut self, store: &mut Store, at: &Checkpoint, purged: &Checkpoint) -> Result<(), Damaged> {
        let cut = encode_version(&at.cut.without(&purged.cut), &Version::default());
        self.manifest.set_stop(store, at.index, Stop { beyond: purged.index, checksum: self.checksum }, cut)
    }

    /// Puts the first `count` into the root, and drops all the markers of that which no later one names. They and the
    /// root must be stable, and the base must have every change whose basis is older.
    pub(super) fn settle(&mut self, store: &mut Store, root: Document, count: usize) -> Result<Document, Damaged> {
        let root_at = self.manifest.infos(0..count).last().map_or(self.root_at, |last| last.at);
        let mut named = Version::default();
        for place in (count..self.manifest.count()).filter(|&place| self.manifest.info(place).basis < root_at) {
            named.merge(&self.manifest.decode(store, place)?.anchors());
        }
        let net = self.manifest.net_change(store, 0..count, &named, Keep::Also(&named))?;
        let root = root.settled(net, &named).map_err(|_| Damaged)?;
        self.manifest.remove(store, 0..count);
        (self.root_at, self.manifest.has_changed) = (root_at, true);
        Ok(root)
    }
}

/// As much of a base as can be read, whatever is damaged. The document need not be in the catalog.
pub fn readable_base(store: &mut Store, doc: DocId) -> Document {
    let root = stored_snapshot(store, doc).ok().flatten();
    let root = root.and_then(|bytes| Document::from_own_snapshot(bytes).ok()).unwrap_or_default();
    let Ok(Segments { mut manifest, .. }) = Segments::load(store, doc) else { return root };
    let (count, nothing) = (manifest.count(), Version::default());
    let sound = (0..count).take_while(|&place| manifest.read(store, place).is_ok()).count();
    // The summaries may have the text of a segment that is lost.
    let summary = (sound < count).then(|| manifest.net_change(store, 0..count, &nothing, Keep::Also(&nothing)).ok());
    let net = summary.flatten().or_else(|| manifest.net_change(store, 0..sound, &nothing, Keep::All).ok());
    let base = net.and_then(|net| root.clone().with_segment(net).ok()).unwrap_or(root);
    if base.is_thin() { base.into_whole() } else { base }
}

/// The text of the sound segments that [`readable_base`] cannot place, since the root or an earlier one is damaged.
pub fn text_beyond_damage(store: &mut Store, doc: DocId) -> Option<String> {
    let placed = readable_base(store, doc);
    text_of_segments(store, doc, placed.runs(0..placed.len()).into())
}

/// The text of a base's sound segments, in the order of its ids, but for what is `placed`.
pub fn text_of_segments(store: &mut Store, doc: DocId, placed: Version) -> Option<String> {
    let Segments { manifest, .. } = Segments::load(store, doc).ok()?;
    let sound = (0..manifest.count()).filter_map(|place| manifest.decode(store, place).ok());
    Some(Segment::text_of_all(sound, placed)).filter(|text| !text.is_empty())
}

/// Deletes the segments and summaries that no base lists: those of one that was replaced, before a crash or just now.
/// While a list is damaged it leaves them all to the next start, which may find that list's spare.
pub(super) fn delete_unlisted(store: &mut Store) {
    let unlisted = Unlisted::find(store);
    if unlisted.are_lists_sound || !Rule::KeepUnlisted.holds() {
        unlisted.delete(store);
    }
}

/// The segments and summaries that are in no list which can be read.
pub struct Unlisted {
    slots: Vec<Slot>,
    are_lists_sound: bool,
}

impl Unlisted {
    /// It reads every list.
    pub fn find(store: &mut Store) -> Unlisted {
        let (mut numbers, mut are_lists_sound) = (BTreeSet::from_iter(store.numbers(Kind::Segment)), true);
        for doc in store.numbers(Kind::Segments).into_iter().map(DocId) {
            match Segments::load(store, doc) {
                Ok(list) => list.manifest.slots().for_each(|it| _ = numbers.remove(&it.number)),
                Err(Damaged) => are_lists_sound = false,
            }
        }
        Unlisted { slots: numbers.into_iter().map(|number| Kind::Segment.slot(number)).collect(), are_lists_sound }
    }

    /// At a start: their text, if damage may be why they are in no list. Nothing then says which document they belong to.
    pub fn orphaned_text(&self, store: &mut Store) -> Option<String> {
        let may_lack_a_list =
            !self.are_lists_sound || matches!(store.loss(), Some(StoreLoss::Blobs | StoreLoss::Names));
        let slots = self.slots.iter().filter(|_| may_lack_a_list && Rule::KeepUnlisted.holds());
        let segments = slots.filter_map(|&slot| {
            let bytes = store.try_read(slot).ok()??;
            Segment::from_bytes(&postcard::from_bytes::<StoredSegment>(&bytes).ok()?.bytes).ok()
        });
        Some(Segment::text_of_all(segments, Version::default())).filter(|text| !text.is_empty())
    }

    /// It is not logged.
    pub(super) fn delete(self, store: &mut Store) {
        self.slots.into_iter().for_each(|slot| store.forget(slot));
    }
}

#[test]
fn segments_stay_while_a_list_cannot_be_read() {
    let mut store = Store::open(Box::new(crate::store::MemoryDisk::new())).unwrap();
    store.put(Kind::Segment.slot(7), b"a segment");
    store.put(Kind::Segments.slot(0), &[0xff]);
    delete_unlisted(&mut store);
    assert_eq!(store.numbers(Kind::Segment), [7]);
    store.delete(Kind::Segments.slot(0));
    delete_unlisted(&mut store);
    assert!(store.numbers(Kind::Segment).is_empty());
}

#[test]
fn changes_of_many_edits_make_no_larger_segments_than_keys_do() {
    let (mut document, mut maker) = (Document::new(), SegmentMaker::new(Index(1), 100));
    let mut ids = (0..).map(|counter| driftline_text::Id { stream: driftline_text::StreamId(1), counter });
    for _ in 0..10 {
        let edits = ids.by_ref().take(50).map(|id| document.insert(id, 0, "a").unwrap()).collect();
        maker.take(Change { basis: Index(0), edits });
    }
    assert_eq!(maker.finish().len(), 5);
}
