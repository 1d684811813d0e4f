//! The net change of a row of segments, from the *summaries* that spare reading them.
//!
//! A summary is the thin [`Segment`] of one segment, or of 4, 16, 64 … in a row, or of them all. So the text of any number of
//! segments comes from a few summaries, each about as large as that text, and usually from one.
//!
//! A segment itself is read only when something names a marker that its summaries have dropped. They then keep that
//! marker. Summaries are only a cache: one that is missing or damaged is made again.

use crate::store::Damaged;
use driftline_text::{Segment, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A summary stands for two to this power of those below it.
const FAN_OUT_BITS: u32 = 2;
/// A summary that is made again keeps the markers that it had, unless they are more stretches than this. Each absence adds some.
const MOST_CARRIED: usize = 50_000;

/// Those of a summary's first and last segment.
pub(super) type Numbers = (u32, u32);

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

/// Where segments and summaries lie: in the store, or in a job's memory.
pub(super) trait Shelf {
    fn segment(&mut self, place: usize) -> Result<Segment, Damaged>;
    fn summary(&mut self, numbers: Numbers) -> Option<Segment>;
    fn save(&mut self, numbers: Numbers, summary: Vec<u8>);
    /// The summary of one segment is about as large as that, so it stays only until its `group` has one.
    fn forget_singles(&mut self, group: Numbers);
}

/// The numbers of a base's segments. They decide which share a summary, so that others coming and going change nothing.
#[derive(PartialEq, Eq)]
pub(super) struct Row {
    /// Rising.
    pub numbers: Vec<u32>,
    pub next_number: u32,
}

impl Row {
    /// The net change of the segments at these places, with the markers that are `named` too.
    pub fn net_change(
        &self,
        shelf: &mut impl Shelf,
        places: Range<usize>,
        named: &Version,
        keep: Keep,
    ) -> Result<Segment, Damaged> {
        let mut walk = Walk::new(places, named, keep);
        loop {
            if let Some(net) = walk.step(self, shelf)? {
                return Ok(net);
            }
        }
    }

    fn numbers_of(&self, places: &Range<usize>) -> Numbers {
        (self.numbers[places.start], self.numbers[places.end - 1])
    }

    /// Whether this is the summary of all the segments that there once were, and of no group.
    pub fn has_outgrown(&self, numbers: Numbers) -> bool {
        let next = self.numbers.get(self.numbers.partition_point(|&number| number <= numbers.1));
        let group = |number: u32, shift: u32| number >> shift >> FAN_OUT_BITS;
        bits_within_a_part(numbers)
            .zip(next)
            .is_some_and(|(shift, &next)| group(next, shift) == group(numbers.1, shift))
    }

    /// The places of the newest segments that share a summary. New segments may well name markers of those.
    pub fn last_group(&self) -> Range<usize> {
        let last = self.numbers.last().map_or(0, |number| number >> FAN_OUT_BITS);
        self.numbers.partition_point(|number| number >> FAN_OUT_BITS < last)..self.numbers.len()
    }
}

/// A [`Row::net_change`] under way. Each step reads one summary or segment, or joins two.
pub(super) struct Walk {
    is_whole: bool,
    is_usual: bool,
    /// Whose summaries lack a marker, the widest first.
    groups: Vec<Group>,
    next: Next,
}

struct Group {
    places: Range<usize>,
    kept: Version,
    /// See [`bits_within_a_part`].
    shift: u32,
    /// Of its parts from the place `done` on. The newest come first, since only they say which markers the earlier must keep.
    net: Segment,
    done: usize,
}

enum Next {
    /// Find the net change of these places, with these markers.
    Find(Range<usize>, Version),
    /// This is one. It is the next part of the last group, or else the answer.
    Join(Segment),
}

impl Walk {
    pub fn new(places: Range<usize>, named: &Version, keep: Keep) -> Walk {
        let mut kept = named.clone();
        if let Keep::Also(more) = keep {
            kept.merge(more);
        }
        let next = if places.is_empty() { Next::Join(Segment::default()) } else { Next::Find(places, kept) };
        Walk { is_whole: matches!(keep, Keep::All), is_usual: matches!(keep, Keep::Named), groups: Vec::new(), next }
    }

    /// The last gives the answer. The `row` must be the same for all.
    pub fn step(&mut self, row: &Row, shelf: &mut impl Shelf) -> Result<Option<Segment>, Damaged> {
        let next = match std::mem::replace(&mut self.next, Next::Find(0..0, Version::default())) {
            Next::Find(places, kept) => self.find(row, shelf, places, kept)?,
            Next::Join(part) => self.join(row, shelf, part),
        };
        match next {
            Next::Join(net) if self.groups.is_empty() => return Ok(Some(net)),
            next => self.next = next,
        }
        Ok(None)
    }

    fn find(
        &mut self,
        row: &Row,
        shelf: &mut impl Shelf,
        places: Range<usize>,
        mut kept: Version,
    ) -> Result<Next, Damaged> {
        let numbers = row.numbers_of(&places);
        match (!self.is_whole).then(|| shelf.summary(numbers)).flatten() {
            Some(summary) if summary.has_all(&kept) => return Ok(Next::Join(summary)),
            Some(summary) if self.is_usual => {
                Some(summary.markers()).iter().filter(|it| it.holes() <= MOST_CARRIED).for_each(|it| kept.merge(it));
            }
            _ => {}
        }
        if let Some(shift) = bits_within_a_part(numbers) {
            let group = Group { done: places.end, places, kept, shift, net: Segment::default() };
            return Ok(self.groups.push_mut(group).next_part(row));
        }
        let net = self.thinned(shelf.segment(places.start)?, &kept);
        if self.is_usual {
            shelf.save(numbers, net.to_bytes_fast());
        }
        Ok(Next::Join(net))
    }

    fn join(&mut self, row: &Row, shelf: &mut impl Shelf, part: Segment) -> Next {
        let Some(mut group) = self.groups.pop() else { return Next::Join(part) };
        group.net = self.thinned(part.then(group.net), &group.kept);
        if group.done > group.places.start {
            return self.groups.push_mut(group).next_part(row);
        }
        let (numbers, shift) = (row.numbers_of(&group.places), group.shift);
        let is_complete = numbers.1 >> shift >> FAN_OUT_BITS < row.next_number >> shift >> FAN_OUT_BITS;
        if self.is_usual && is_complete {
            shelf.forget_singles(numbers);
        }
        if self.is_usual && (is_complete || group.places.len() == row.numbers.len()) {
            shelf.save(numbers, group.net.to_bytes_fast());
        }
        Next::Join(group.net)
    }

    fn thinned(&self, net: Segment, kept: &Version) -> Segment {
        if self.is_whole { net } else { net.thinned(kept) }
    }
}

impl Group {
    fn next_part(&mut self, row: &Row) -> Next {
        let (rest, shift) = (&row.numbers[self.places.start..self.done], self.shift);
        let start = self.places.start + rest.partition_point(|number| number >> shift < rest[rest.len() - 1] >> shift);
        let mut named = self.net.anchors();
        named.merge(&self.kept);
        Next::Find(start..std::mem::replace(&mut self.done, start), named)
    }
}

/// Numbers that differ only in so many low bits are in one part of this summary. None if it is of one segment.
fn bits_within_a_part(numbers: Numbers) -> Option<u32> {
    (numbers.0 ^ numbers.1).checked_ilog2().map(|highest_bit| highest_bit - highest_bit % FAN_OUT_BITS)
}

/// A copy of what a job needs, most likely, to make a base's summaries for the time when it has some more segments.
pub struct Loan {
    pub(super) row: Row,
    /// Of the segments that the base has now.
    pub(super) slots: Vec<u32>,
    /// The markers that its journal will need.
    pub(super) named: Version,
    pub(super) shelf: Lent,
}

#[derive(Default)]
pub(super) struct Lent {
    /// By place.
    pub segments: BTreeMap<usize, Vec<u8>>,
    pub summaries: BTreeMap<Numbers, Vec<u8>>,
    saved: BTreeSet<Numbers>,
    complete: Vec<Numbers>,
}

/// What came of a [`Loan`]. It is of use only to a base whose segments have become just those.
pub struct Summaries {
    pub(super) row: Row,
    pub(super) slots: Vec<u32>,
    pub(super) saved: BTreeMap<Numbers, Vec<u8>>,
    /// The groups whose single summaries can go.
    pub(super) complete: Vec<Numbers>,
    /// If it needed a segment that was not lent, the markers that the journal names.
    pub unfinished: Option<Version>,
}

impl Loan {
    /// Adds the next segment that the base is to get.
    pub fn push(&mut self, bytes: &[u8], summary: Option<&[u8]>) {
        let number = self.row.next_number;
        self.shelf.segments.insert(self.row.numbers.len(), bytes.to_vec());
        self.shelf.summaries.extend(summary.map(|summary| ((number, number), summary.to_vec())));
        self.row.numbers.push(number);
        self.row.next_number += 1;
    }

    /// That takes long. If it needs a segment which was not lent, it leaves the rest to whoever reads the base next.
    pub fn summarise(self) -> Summaries {
        let Loan { row, slots, named, mut shelf } = self;
        let unfinished =
            row.net_change(&mut shelf, 0..row.numbers.len(), &named, Keep::Named).is_err().then_some(named);
        shelf.summaries.retain(|numbers, _| shelf.saved.contains(numbers));
        Summaries { row, slots, saved: shelf.summaries, complete: shelf.complete, unfinished }
    }
}

impl Shelf for Lent {
    fn segment(&mut self, place: usize) -> Result<Segment, Damaged> {
        Segment::from_bytes(self.segments.get(&place).ok_or(Damaged)?).map_err(|_| Damaged)
    }

    fn summary(&mut self, numbers: Numbers) -> Option<Segment> {
        Segment::from_own_bytes(self.summaries.get(&numbers)?).ok()
    }

    fn save(&mut self, numbers: Numbers, summary: Vec<u8>) {
        self.summaries.insert(numbers, summary);
        self.saved.insert(numbers);
    }

    fn forget_singles(&mut self, group: Numbers) {
        self.summaries.retain(|&(from, to), _| from < to || !(group.0..=group.1).contains(&from));
        self.complete.push(group);
    }
}

#[test]
fn a_base_that_has_been_read_once_is_read_from_one_summary() {
    use driftline_text::work::Work;
    use driftline_text::{Document, Id, StreamId};

    let (row, mut shelf) = (Row { numbers: (0..31).collect(), next_number: 31 }, Lent::default());
    let (mut document, mut next) = (Document::new(), Id { stream: StreamId(1), counter: 0 });
    for place in 0..31 {
        let edit = |step: usize| {
            let at = step * 7919 % document.len().max(1);
            let edit = if document.len() > 500 { document.delete(next, at, 1) } else { document.insert(next, at, "a") };
            edit.inspect(|edit| next = edit.span().end()).unwrap()
        };
        let edits = Vec::from_iter((0..1000).map(edit));
        shelf.segments.insert(place, Segment::of(edits.iter()).to_bytes());
    }
    let mut read = |places| {
        let before = Work::so_far();
        let net = row.net_change(&mut shelf, places, &Version::default(), Keep::Named).unwrap();
        (Work::since(&before).time(), net)
    };
    let [_, (of_all, net), (of_a_group, _)] = [0..31, 0..31, 0..16].map(&mut read);
    assert_eq!(Document::new().with_segment(net).unwrap().text(), document.text());
    assert!(of_all < 2 * of_a_group, "{of_all:?} {of_a_group:?}");
    assert!(Row { numbers: (0..32).collect(), next_number: 32 }.has_outgrown((0, 30)) && !row.has_outgrown((0, 15)));
}
