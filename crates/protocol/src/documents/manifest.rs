//! Where a base's segments and their [summaries](super::summaries) lie, each in a slot of its own.

use super::summaries::{Keep, Lent, Loan, Numbers, Row, Shelf, Summaries, Walk};
use crate::change::{DocId, Index};
use crate::store::{self, Damaged, Kind, Slot, Store};
use driftline_text::{Segment, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// What is known of a segment without reading it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SegmentInfo {
    /// A checkpoint that covers it. It never falls from one segment to the next.
    pub at: Index,
    /// The oldest basis of its changes. It names no marker of that checkpoint.
    pub basis: Index,
    /// Its length.
    pub bytes: u64,
    /// None unless the base holds exactly checkpoint `at` after it.
    pub stop: Option<Stop>,
}

/// A place between two segments at which a transfer can end.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stop {
    /// The segment's slot has only the part of the cut that lies beyond this older checkpoint.
    pub beyond: Index,
    /// The document's [checksum](driftline_text::Document::checksum) there.
    pub checksum: u32,
}

/// What a segment's slot holds.
#[derive(Serialize, Deserialize)]
pub struct StoredSegment {
    /// For [`Segment::from_bytes`].
    pub bytes: Vec<u8>,
    /// See [`Stop::beyond`]. Empty if there is no stop.
    pub cut: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    /// See [`Row`].
    number: u32,
    slot: u32,
    info: SegmentInfo,
}

/// Where the segments and their summaries are. None of those is logged: they reach the disk with a flush, all together.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    doc: u32,
    /// Oldest first.
    entries: Vec<Entry>,
    next_number: u32,
    /// The slot of each summary, by the numbers of its first and last segment.
    summaries: BTreeMap<Numbers, u32>,
    /// It must be saved again.
    #[serde(skip)]
    pub(super) has_changed: bool,
}

impl Manifest {
    pub(super) fn new(doc: DocId) -> Manifest {
        Manifest { doc: doc.0, entries: Vec::new(), next_number: 0, summaries: BTreeMap::new(), has_changed: false }
    }

    /// How many segments there are.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// How many lie within checkpoint `at`, as far as their indexes show.
    pub fn count_within(&self, at: Index) -> usize {
        self.entries.partition_point(|entry| entry.info.at <= at)
    }

    /// Of the segment at this place. The oldest is first.
    pub fn info(&self, place: usize) -> SegmentInfo {
        self.entries[place].info
    }

    /// Of the segments at these places.
    pub fn infos(&self, places: Range<usize>) -> impl Iterator<Item = SegmentInfo> + '_ {
        self.entries[places].iter().map(|entry| entry.info)
    }

    /// The segment at this place, still coded.
    pub fn read(&self, store: &mut Store, place: usize) -> Result<StoredSegment, Damaged> {
        store.try_load(slot(self.entries[place].slot))?.ok_or(Damaged)
    }

    pub(super) fn decode(&self, store: &mut Store, place: usize) -> Result<Segment, Damaged> {
        Segment::from_bytes(&self.read(store, place)?.bytes).map_err(|_| Damaged)
    }

    /// Of its segments and summaries.
    pub(super) fn slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.entries.iter().map(|entry| entry.slot).chain(self.summaries.values().copied()).map(slot)
    }

    /// Adds the newest segment. Given its `summary`, this spares reading it back for that.
    pub(super) fn push(&mut self, store: &mut Store, info: SegmentInfo, bytes: Vec<u8>, summary: Option<Vec<u8>>) {
        let (number, slot_number) = (self.next_number, self.unused_slot(store));
        store.rearrange(slot(slot_number), store::encode(&StoredSegment { bytes, cut: Vec::new() }));
        self.entries.push(Entry { number, slot: slot_number, info });
        (self.next_number, self.has_changed) = (number + 1, true);
        if let Some(summary) = summary {
            self.save_summary(store, (number, number), summary);
        }
    }

    /// The base holds exactly checkpoint `at` after its newest segment.
    pub(super) fn set_stop(&mut self, store: &mut Store, at: Index, stop: Stop, cut: Vec<u8>) -> Result<(), Damaged> {
        let stored = StoredSegment { cut, ..self.read(store, self.count() - 1)? };
        let newest = self.entries.last_mut().expect("it was just read");
        store.rearrange(slot(newest.slot), store::encode(&stored));
        (newest.info.at, newest.info.stop, self.has_changed) = (at, Some(stop), true);
        Ok(())
    }

    /// From the list and from the store.
    pub(super) fn remove(&mut self, store: &mut Store, places: Range<usize>) {
        let [Some(first), Some(last)] = [self.entries[places.clone()].first(), self.entries[places.clone()].last()]
        else {
            return;
        };
        let stale = self.summaries.extract_if(.., |&(from, to), _| from <= last.number && first.number <= to);
        stale.for_each(|(_, number)| store.forget(slot(number)));
        self.entries.drain(places).for_each(|entry| store.forget(slot(entry.slot)));
        self.has_changed = true;
    }

    /// Reads the checksums of every segment, and forgets the summaries that fail theirs.
    pub(super) fn check(&mut self, store: &mut Store) -> Result<(), Damaged> {
        for (_, number) in Vec::from_iter(self.summaries.extract_if(.., |_, it| store.try_read(slot(*it)).is_err())) {
            store.forget(slot(number));
            self.has_changed = true;
        }
        (0..self.count()).try_for_each(|place| self.read(store, place).map(drop))
    }

    /// The net change of the segments at these places, with the markers that are `named` too.
    pub(super) fn net_change(
        &mut self,
        store: &mut Store,
        places: Range<usize>,
        named: &Version,
        keep: Keep,
    ) -> Result<Segment, Damaged> {
        self.row().net_change(&mut Stored { manifest: self, store }, places, named, keep)
    }

    /// One step of that, for a `walk` that began when it had the same [`Manifest::layout`].
    pub(super) fn step(&mut self, store: &mut Store, walk: &mut Walk) -> Result<Option<Segment>, Damaged> {
        walk.step(&self.row(), &mut Stored { manifest: self, store })
    }

    /// It changes whenever a segment comes or goes.
    pub(super) fn layout(&self) -> (Row, Vec<u32>) {
        (self.row(), self.entries.iter().map(|entry| entry.slot).collect())
    }

    /// For a job that is to make the summaries that further segments call for, with the markers that are `named`.
    pub(super) fn lend(&self, store: &mut Store, named: Version) -> Loan {
        let (row, mut shelf) = (self.row(), Lent::default());
        let last = row.numbers.last().copied().unwrap_or_default();
        let lies_in = |part: Numbers, group: Numbers| part != group && group.0 <= part.0 && part.1 <= group.1;
        for (&numbers, &number) in &self.summaries {
            if !self.summaries.keys().any(|&group| lies_in(numbers, group) && group.1 < last)
                && let Ok(Some(bytes)) = store.try_read(slot(number))
            {
                shelf.summaries.insert(numbers, bytes.into_owned());
            }
        }
        shelf.segments.extend(row.last_group().filter_map(|place| Some((place, self.read(store, place).ok()?.bytes))));
        Loan { row, slots: self.entries.iter().map(|entry| entry.slot).collect(), named, shelf }
    }

    /// For a manifest that has been given just the segments that a loan was. Returns false if it is not the one that was lent.
    pub(super) fn take_summaries(&mut self, store: &mut Store, made: Summaries) -> bool {
        let fits = self.row() == made.row && self.entries.iter().zip(&made.slots).all(|(it, &slot)| it.slot == slot);
        if fits {
            made.saved.into_iter().for_each(|(numbers, summary)| self.save_summary(store, numbers, summary));
            made.complete.into_iter().for_each(|group| Stored { manifest: self, store }.forget_singles(group));
        }
        fits
    }

    /// Follows the adding of segments, once nobody reads the base without them.
    pub(super) fn forget_outgrown(&mut self, store: &mut Store) {
        let row = self.row();
        self.summaries
            .extract_if(.., |&numbers, _| row.has_outgrown(numbers))
            .for_each(|(_, it)| store.forget(slot(it)));
    }

    fn row(&self) -> Row {
        Row { numbers: self.entries.iter().map(|entry| entry.number).collect(), next_number: self.next_number }
    }

    fn save_summary(&mut self, store: &mut Store, numbers: Numbers, summary: Vec<u8>) {
        let number = self.summaries.get(&numbers).copied().unwrap_or_else(|| self.unused_slot(store));
        store.rearrange(slot(number), summary);
        self.summaries.insert(numbers, number);
        self.has_changed = true;
    }

    /// Numbers are scattered, so that one which damage has made vanish is not given to another document's segment.
    fn unused_slot(&self, store: &mut Store) -> u32 {
        let first = crc32fast::hash(&store::encode(&(self.doc, self.next_number, store.generation())));
        let mut numbers = (0..).map(|offset| first.wrapping_add(offset));
        numbers.find(|&number| matches!(store.try_read(slot(number)), Ok(None))).expect("few are in use")
    }
}

struct Stored<'a> {
    manifest: &'a mut Manifest,
    store: &'a mut Store,
}

impl Shelf for Stored<'_> {
    fn segment(&mut self, place: usize) -> Result<Segment, Damaged> {
        self.manifest.decode(self.store, place)
    }

    fn summary(&mut self, numbers: Numbers) -> Option<Segment> {
        Segment::from_own_bytes(&self.store.try_read(slot(*self.manifest.summaries.get(&numbers)?)).ok()??).ok()
    }

    fn save(&mut self, numbers: Numbers, summary: Vec<u8>) {
        self.manifest.save_summary(self.store, numbers, summary);
    }

    fn forget_singles(&mut self, (first, last): Numbers) {
        let singles = self.manifest.summaries.extract_if((first, 0)..=(last, last), |it, _| it.0 == it.1);
        singles.for_each(|(_, number)| self.store.forget(slot(number)));
    }
}

fn slot(number: u32) -> Slot {
    Kind::Segment.slot(number)
}
