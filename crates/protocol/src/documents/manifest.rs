//! A long history as a row of *parts*, each in a slot of its own, and the *summaries* that spare reading them.
//!
//! A large base and a long journal are both kept so. A summary is the thin [`Segment`] of one part, or of 4, 16, 64 …
//! in a row. So the text of any number of parts comes from a few summaries, each about as large as that text.
//!
//! A part itself is read only when something names a marker that its summaries have dropped. They keep that marker from
//! then on. Summaries are only a cache: one that is missing or damaged is made again.

use crate::store::{Damaged, Kind, Slot, Store};
use driftline_text::{Segment, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A summary stands for two to this power of those below it.
const FAN_OUT_BITS: u32 = 2;

/// Which markers a copy has, besides those that its own changes name.
#[derive(Clone, Copy)]
pub enum Keep<'a> {
    /// That takes memory in proportion to the longest absence.
    All,
    /// None.
    Named,
    /// Those among these characters.
    Also(&'a Version),
}

/// What is asked of a row of parts.
#[derive(Clone, Copy)]
pub(super) struct Query<'a> {
    pub keep: Keep<'a>,
    /// The changes to leave out.
    pub known: Option<&'a Version>,
    /// The changes to take.
    pub within: Option<&'a Version>,
}

impl Query<'_> {
    pub fn everything(keep: Keep) -> Query {
        Query { keep, known: None, within: None }
    }

    /// Whether it takes all the changes that lie in these ranges, one for each stream.
    pub fn takes_all(&self, ids: &Version) -> bool {
        self.known.is_none_or(|known| !known.overlaps(ids)) && self.within.is_none_or(|within| has_tips(within, ids))
    }

    pub fn takes_none(&self, ids: &Version) -> bool {
        self.known.is_some_and(|known| has_tips(known, ids)) || self.within.is_some_and(|within| !within.overlaps(ids))
    }

    /// Whether the answer is one that everyone needs, and so is worth keeping.
    fn is_usual(&self) -> bool {
        matches!(self, Query { keep: Keep::Named, known: None, within: None })
    }
}

/// Whoever holds a stream's last change to a document holds its earlier ones.
fn has_tips(version: &Version, ids: &Version) -> bool {
    ids.spans().all(|span| version.contains(span.start.plus(span.len - 1)))
}

/// What a manifest says of each of its parts.
pub(super) trait PartInfo {
    /// The kind of slot that the part lies in.
    const KIND: Kind;
    /// Whether a part is so slow to read that its own summary is worth the room, even once a larger one has it.
    const IS_SLOW_TO_READ: bool;

    /// The whole net change of what `query` takes of the part in `slot`.
    fn read(store: &mut Store, slot: Slot, query: Query) -> Result<Segment, Damaged>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Part<T> {
    /// Rises along the row. It decides which parts share a summary, so that others coming and going change nothing.
    number: u32,
    slot: u32,
    pub info: T,
}

impl<T: PartInfo> Part<T> {
    pub fn slot(&self) -> Slot {
        T::KIND.slot(self.slot)
    }
}

/// Where the parts and their summaries are. None of those is logged: they reach the disk with a flush, all together.
#[derive(Serialize, Deserialize)]
pub(super) struct Manifest<T> {
    /// Oldest first.
    parts: Vec<Part<T>>,
    next_number: u32,
    /// The slot of each summary, by the numbers of its first and last part.
    summaries: BTreeMap<(u32, u32), u32>,
    /// A summary has been added since it was loaded, so it must be saved again.
    #[serde(skip)]
    pub has_grown: bool,
}

impl<T> Default for Manifest<T> {
    fn default() -> Manifest<T> {
        Manifest { parts: Vec::new(), next_number: 0, summaries: BTreeMap::new(), has_grown: false }
    }
}

impl<T: PartInfo> Manifest<T> {
    pub fn parts(&self) -> &[Part<T>] {
        &self.parts
    }

    /// How many parts it has ever had.
    pub fn next_number(&self) -> u32 {
        self.next_number
    }

    /// Of its parts and summaries.
    pub fn slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.parts.iter().map(Part::slot).chain(self.summaries.values().map(|&slot| Kind::Summary.slot(slot)))
    }

    /// Lists a part that has been written to `slot`.
    pub fn push(&mut self, slot: Slot, info: T) {
        self.parts.push(Part { number: self.next_number, slot: slot.number, info });
        self.next_number += 1;
    }

    /// Adds a newer row. Its numbers move on by a whole number of its largest groups, so its summaries still fit.
    pub fn append(&mut self, newer: Manifest<T>) {
        let group = 1 << newer.next_number.next_power_of_two().ilog2().next_multiple_of(FAN_OUT_BITS);
        let first = self.next_number.next_multiple_of(group);
        self.parts.extend(newer.parts.into_iter().map(|part| Part { number: first + part.number, ..part }));
        self.summaries.extend(newer.summaries.into_iter().map(|((from, to), slot)| ((first + from, first + to), slot)));
        self.next_number = first + newer.next_number;
    }

    /// Spares reading back the part that was just pushed, which is `whole`.
    pub fn summarise_newest(&mut self, store: &mut Store, whole: Segment) {
        let (newest, summary) = (self.next_number - 1, whole.thinned(&Version::default()));
        self.keep_summary(store, (newest, newest), summary, Query::everything(Keep::Named));
    }

    /// The part at this place has been written again.
    pub fn replace(&mut self, store: &mut Store, at: usize, info: T) {
        self.forget_summaries(store, at..at + 1);
        self.parts[at].info = info;
    }

    /// From the list and from the store.
    pub fn remove(&mut self, store: &mut Store, parts: Range<usize>) {
        self.forget_summaries(store, parts.clone());
        self.parts.drain(parts).for_each(|part| store.forget(part.slot()));
    }

    fn forget_summaries(&mut self, store: &mut Store, parts: Range<usize>) {
        let [Some(first), Some(last)] = [self.parts[parts.clone()].first(), self.parts[parts].last()] else { return };
        let stale = self.summaries.extract_if(.., |&(from, to), _| from <= last.number && first.number <= to);
        stale.for_each(|(_, slot)| store.forget(Kind::Summary.slot(slot)));
    }

    /// The net change of what `query` takes of these parts, with the markers that `named` has too.
    pub fn net_change(
        &mut self,
        store: &mut Store,
        parts: Range<usize>,
        named: &Version,
        query: Query,
    ) -> Result<Segment, Damaged> {
        if parts.is_empty() {
            return Ok(Segment::default());
        }
        let numbers = (self.parts[parts.start].number, self.parts[parts.end - 1].number);
        let mut keep = named.clone();
        if let Keep::Also(more) = query.keep {
            keep.merge(more);
        }
        let thinned = |net: Segment, keep: &_| if let Keep::All = query.keep { net } else { net.thinned(keep) };
        match self.summary(store, numbers).filter(|_| !matches!(query.keep, Keep::All)) {
            Some(summary) if query.takes_none(summary.ids()) => return Ok(Segment::default()),
            Some(summary) if query.takes_all(summary.ids()) && summary.has_all(&keep) => return Ok(summary),
            Some(summary) if query.is_usual() => keep.merge(&summary.markers()),
            _ => {}
        }

        let Some(highest_bit) = (numbers.0 ^ numbers.1).checked_ilog2() else {
            let net = thinned(T::read(store, self.parts[parts.start].slot(), query)?, &keep);
            return Ok(self.keep_summary(store, numbers, net, query));
        };
        // From the newest back, since only the later parts say which markers the earlier ones must keep.
        let shift = highest_bit - highest_bit % FAN_OUT_BITS;
        let (mut net, mut rest) = (Segment::default(), parts);
        while let Some(last) = self.parts[rest.clone()].last().map(|part| part.number >> shift) {
            let start = rest.start + self.parts[rest.clone()].partition_point(|part| part.number >> shift < last);
            let mut named = net.anchors();
            named.merge(&keep);
            net = thinned(self.net_change(store, start..rest.end, &named, query)?.then(net), &keep);
            rest.end = start;
        }
        let is_complete = numbers.1 >> shift >> FAN_OUT_BITS < self.next_number >> shift >> FAN_OUT_BITS;
        if is_complete && shift == 0 && query.is_usual() && !T::IS_SLOW_TO_READ {
            let singles = self.summaries.extract_if((numbers.0, 0)..=(numbers.1, numbers.1), |it, _| it.0 == it.1);
            singles.for_each(|(_, slot)| store.forget(Kind::Summary.slot(slot)));
        }
        Ok(if is_complete { self.keep_summary(store, numbers, net, query) } else { net })
    }

    /// The ids of the part at this place, as one range for each stream.
    pub fn ids(&mut self, store: &mut Store, at: usize) -> Result<Version, Damaged> {
        let summary = self.net_change(store, at..at + 1, &Version::default(), Query::everything(Keep::Named))?;
        Ok(summary.ids().clone())
    }

    fn summary(&self, store: &mut Store, numbers: (u32, u32)) -> Option<Segment> {
        Segment::from_bytes(&store.try_read(Kind::Summary.slot(*self.summaries.get(&numbers)?)).ok()??).ok()
    }

    fn keep_summary(&mut self, store: &mut Store, numbers: (u32, u32), net: Segment, query: Query) -> Segment {
        if query.is_usual() {
            let slot = *self.summaries.entry(numbers).or_insert_with(|| store.unused_slot(Kind::Summary).number);
            store.rearrange(Kind::Summary.slot(slot), net.to_bytes_fast());
            self.has_grown = true;
        }
        net
    }
}
