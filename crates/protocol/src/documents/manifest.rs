//! A base's segments, each in a slot of its own, and the *summaries* that spare reading them.
//!
//! A summary is the thin [`Segment`] of one segment, or of 4, 16, 64 … in a row. So the text of any number of segments
//! comes from a few summaries, each about as large as that text.
//!
//! A segment itself is read only when something names a marker that its summaries have dropped. They keep that marker from
//! then on. Summaries are only a cache: one that is missing or damaged is made again.

use crate::change::{DocId, Index};
use crate::store::{self, Damaged, Kind, Slot, Store};
use driftline_text::{Segment, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A summary stands for two to this power of those below it.
const FAN_OUT_BITS: u32 = 2;

/// Which markers a net change has, besides those that are named by what follows it.
#[derive(Clone, Copy)]
pub(super) enum Keep<'a> {
    /// That takes memory in proportion to the longest absence.
    All,
    /// None. Everyone needs this answer, so the summaries that it makes are saved.
    Named,
    /// Those among these characters.
    Also(&'a Version),
}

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
    /// Rises along the row. It decides which segments share a summary, so that others coming and going change nothing.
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
    summaries: BTreeMap<(u32, u32), u32>,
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
    pub(super) fn push(&mut self, store: &mut Store, info: SegmentInfo, bytes: Vec<u8>, summary: Option<Segment>) {
        let (number, slot_number) = (self.next_number, self.unused_slot(store));
        store.rearrange(slot(slot_number), store::encode(&StoredSegment { bytes, cut: Vec::new() }));
        self.entries.push(Entry { number, slot: slot_number, info });
        (self.next_number, self.has_changed) = (number + 1, true);
        if let Some(summary) = summary {
            self.save_summary(store, (number, number), &summary);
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
        if places.is_empty() {
            return Ok(Segment::default());
        }
        let numbers = (self.entries[places.start].number, self.entries[places.end - 1].number);
        let mut kept = named.clone();
        if let Keep::Also(more) = keep {
            kept.merge(more);
        }
        let (is_whole, is_usual) = (matches!(keep, Keep::All), matches!(keep, Keep::Named));
        match (!is_whole).then(|| self.summary(store, numbers)).flatten() {
            Some(summary) if summary.has_all(&kept) => return Ok(summary),
            Some(summary) if is_usual => kept.merge(&summary.markers()),
            _ => {}
        }
        let thinned = |net: Segment| if is_whole { net } else { net.thinned(&kept) };

        let Some(highest_bit) = (numbers.0 ^ numbers.1).checked_ilog2() else {
            let net = thinned(self.decode(store, places.start)?);
            if is_usual {
                self.save_summary(store, numbers, &net);
            }
            return Ok(net);
        };
        // From the newest back, since only the later segments say which markers the earlier ones must keep.
        let shift = highest_bit - highest_bit % FAN_OUT_BITS;
        let (mut net, mut rest) = (Segment::default(), places);
        while let Some(group) = self.entries[rest.clone()].last().map(|entry| entry.number >> shift) {
            let start = rest.start + self.entries[rest.clone()].partition_point(|entry| entry.number >> shift < group);
            let mut named = net.anchors();
            named.merge(&kept);
            net = thinned(self.net_change(store, start..rest.end, &named, keep)?.then(net));
            rest.end = start;
        }
        let is_complete = numbers.1 >> shift >> FAN_OUT_BITS < self.next_number >> shift >> FAN_OUT_BITS;
        if is_complete && is_usual {
            // The summary of one segment is about as large as that, so it stays only until its group has one.
            let singles = self.summaries.extract_if((numbers.0, 0)..=(numbers.1, numbers.1), |it, _| it.0 == it.1);
            singles.for_each(|(_, number)| store.forget(slot(number)));
            self.save_summary(store, numbers, &net);
        }
        Ok(net)
    }

    fn summary(&self, store: &mut Store, numbers: (u32, u32)) -> Option<Segment> {
        Segment::from_bytes(&store.try_read(slot(*self.summaries.get(&numbers)?)).ok()??).ok()
    }

    fn save_summary(&mut self, store: &mut Store, numbers: (u32, u32), net: &Segment) {
        let number = self.summaries.get(&numbers).copied().unwrap_or_else(|| self.unused_slot(store));
        store.rearrange(slot(number), net.to_bytes_fast());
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

fn slot(number: u32) -> Slot {
    Kind::Segment.slot(number)
}
