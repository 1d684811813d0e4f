//! A version vector that may have holes.
//!
//! A stream runs through all documents, and documents catch up one by one, so a peer can hold a stream's later edits
//! without its earlier ones. Once it has caught up, each stream is a single range from zero: a plain version vector.
//! Malkhi and Terry call the holes exceptions ("Concise Version Vectors in WinFS", DISC 2005).
//!
//! Every start of a peer adds a stream for good, so an old fleet has a million. Streams that began at about the same time
//! are one [group](StreamId::group), which stops changing when they have ended. Versions share such groups, and whole
//! **shelves** of them. So a copy, a comparison or a difference costs only what is recent. Sharing never changes an answer.

mod entries;
mod entry;
mod group;
mod pager;
mod part;
mod ranges;
#[cfg(test)]
mod tests;

pub use pager::{Pager, SwapFile};
pub use ranges::Counters;

use crate::{Id, Span, StreamId};
use group::Group;
use part::{Part, Row, join};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, LazyLock};

const GROUPS_ON_A_SHELF: u16 = if cfg!(test) { 2 } else { 64 };

/// The newest shelves still change, and have most of the streams that edits name.
const SHELVES_IN_MEMORY: usize = if cfg!(test) { 1 } else { 2 };

static NO_GROUP: LazyLock<Group> = LazyLock::new(Group::default);

type Shelf = Row<Group>;

fn shelf_of(group: u16) -> u16 {
    group / GROUPS_ON_A_SHELF
}

/// A set of ids. Lookups cost the logarithm of the number of streams.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Span>", into = "Vec<Span>")]
pub struct Version(Row<Shelf>);

impl Version {
    /// Whether it has no id.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The streams of which it has any id, in order.
    pub fn streams(&self) -> impl DoubleEndedIterator<Item = StreamId> {
        self.by_stream().map(|(stream, _)| stream)
    }

    /// How many of those there are.
    pub fn stream_count(&self) -> usize {
        self.0.census().streams
    }

    /// How many gaps lie between the ranges of its streams.
    pub fn holes(&self) -> usize {
        self.0.census().holes
    }

    /// Whether it has any id of this stream.
    pub fn has_stream(&self, stream: StreamId) -> bool {
        self.group(stream.group()).is_some_and(|group| group.search(stream).is_ok())
    }

    /// The counters that it has of one stream, in order.
    #[inline]
    pub fn ranges(&self, stream: StreamId) -> Counters<'_> {
        self.group(stream.group()).map_or(Counters::NONE, |group| group.counters(stream))
    }

    /// Each stream with its counters, in order. A cut has every stream that there has ever been.
    pub fn by_stream(&self) -> impl DoubleEndedIterator<Item = (StreamId, Counters<'_>)> {
        self.groups().flat_map(Group::iter)
    }

    /// As `binary_search`, among its streams.
    pub fn rank(&self, stream: StreamId) -> Result<usize, usize> {
        let (number, shelf) = (stream.group(), shelf_of(stream.group()));
        let before = self.0.streams_before(shelf) + self.0.get(shelf).map_or(0, |shelf| shelf.streams_before(number));
        let found = self.group(number).map_or(Err(0), |group| group.search(stream));
        found.map(|at| before + at).map_err(|at| before + at)
    }

    /// The stream of that [rank](Version::rank), with its counters.
    pub fn nth_stream(&self, rank: usize) -> Option<(StreamId, Counters<'_>)> {
        let (shelf, rank) = self.0.locate(rank)?;
        let (group, rank) = shelf.locate(rank)?;
        group.nth(rank)
    }

    /// All its ids, in order.
    pub fn spans(&self) -> impl DoubleEndedIterator<Item = Span> + '_ {
        self.by_stream().flat_map(|(stream, counters)| counters.into_spans(stream))
    }

    /// The ids in the streams of one [author](StreamId::author), in order. It searches each group, and walks none.
    pub fn spans_by(&self, author: u16) -> impl DoubleEndedIterator<Item = Span> + '_ {
        let streams = self.groups().flat_map(move |group| group.by(author));
        streams.flat_map(|(stream, counters)| counters.into_spans(stream))
    }

    /// Those of its spans that `other` does not cover, each whole. Unlike a filter, it skips what the two share.
    pub fn spans_not_in<'a>(&'a self, other: &'a Version) -> impl Iterator<Item = Span> + 'a {
        let shelves = self.0.unshared(&other.0).flat_map(|(_, ours, theirs)| {
            let groups = ours.iter().map(move |(number, ours)| (ours, theirs.and_then(|it| it.get(number))));
            groups.filter(|&(ours, theirs)| !theirs.is_some_and(|theirs| std::ptr::eq(ours, theirs)))
        });
        let streams = shelves.flat_map(|(ours, theirs)| ours.not_in(theirs.unwrap_or(&NO_GROUP)));
        streams.flat_map(|(stream, ours, theirs)| ours.into_spans(stream).filter(move |&span| !theirs.covers(span)))
    }

    /// Each stream in which the two differ, in order, with its own counters and `other`'s.
    pub fn differences<'a>(
        &'a self,
        other: &'a Version,
    ) -> impl Iterator<Item = (StreamId, Counters<'a>, Counters<'a>)> {
        fn is_unshared<T>((_, ours, theirs): &(u16, Option<&T>, Option<&T>)) -> bool {
            !ours.zip(*theirs).is_some_and(|(ours, theirs)| std::ptr::eq(ours, theirs))
        }
        let groups = join(self.0.iter(), other.0.iter()).filter(is_unshared).flat_map(|(_, ours, theirs)| {
            join(ours.into_iter().flat_map(Row::iter), theirs.into_iter().flat_map(Row::iter)).filter(is_unshared)
        });
        let streams = groups
            .flat_map(|(_, ours, theirs)| join(ours.unwrap_or(&NO_GROUP).iter(), theirs.unwrap_or(&NO_GROUP).iter()));
        streams
            .map(|(stream, ours, theirs)| (stream, ours.unwrap_or(Counters::NONE), theirs.unwrap_or(Counters::NONE)))
            .filter(|(_, ours, theirs)| **ours != **theirs)
    }

    /// Whether it has this id.
    #[inline]
    pub fn contains(&self, id: Id) -> bool {
        self.covers(id.into())
    }

    /// Whether it has every id of `span`.
    pub fn covers(&self, span: Span) -> bool {
        let wanted = span.counters();
        let spans_it = |range: Range<u64>| range.start <= wanted.start && wanted.end <= range.end;
        span.len == 0 || self.range_from(span.start).is_some_and(spans_it)
    }

    /// Whether each id of `span` is in it or in `other`.
    pub fn covers_with(&self, other: &Version, span: Span) -> bool {
        let stream = span.start.stream;
        let rest = || Counters::One(span.counters()).without(&self.ranges(stream));
        self.covers(span) || rest().into_iter().all(|rest| other.covers(Span::new(stream, rest)))
    }

    /// Whether it has any id of `span`.
    pub fn touches(&self, span: Span) -> bool {
        span.len > 0 && self.range_from(span.start).is_some_and(|range| range.start < span.end().counter)
    }

    /// Whether it has every id that `other` has.
    pub fn includes(&self, other: &Version) -> bool {
        self.0.includes(&other.0)
    }

    /// Whether the two have an id in common.
    pub fn overlaps(&self, other: &Version) -> bool {
        self.0.overlaps(&other.0)
    }

    /// Adds the ids of `span`.
    pub fn insert(&mut self, span: Span) {
        if !span.counters().is_empty() {
            let group = span.start.stream.group();
            self.0.make(shelf_of(group)).make(group).insert(span);
        }
    }

    /// Adds every id of `other`.
    pub fn merge(&mut self, other: &Version) {
        self.0.merge(&other.0);
    }

    /// The ids that it has and `other` lacks.
    pub fn without(&self, other: &Version) -> Version {
        Version(self.0.without(&other.0))
    }

    /// The ids that both have.
    pub fn intersection(&self, other: &Version) -> Version {
        // The first difference is as large as the version that it is taken from.
        let (small, large) = if self.stream_count() <= other.stream_count() { (self, other) } else { (other, self) };
        small.without(&small.without(large))
    }

    /// What it has of these streams.
    pub fn within(&self, streams: &RangeInclusive<StreamId>) -> Version {
        Version(self.0.within(streams))
    }

    /// All of it, in order, in parts of so many streams.
    pub fn parts(&self, streams: usize) -> impl Iterator<Item = Version> {
        let count = self.stream_count();
        let stream = move |rank: usize| self.nth_stream(rank.min(count - 1)).expect("the rank is below the count").0;
        (0..count).step_by(streams).map(move |first| self.within(&(stream(first)..=stream(first + streams - 1))))
    }

    /// Gives these streams these counters in place of those that they have. The streams must rise, and each one's ranges
    /// too, with gaps between them.
    pub fn replace_streams<C: AsRef<[Range<u64>]>>(&mut self, streams: &[(StreamId, C)]) {
        for changes in streams.chunk_by(|a, b| a.0.group() == b.0.group()) {
            let (number, mut group) = (changes[0].0.group(), Group::default());
            let changes = changes.iter().map(|(stream, counters)| (*stream, counters.as_ref()));
            for (stream, old, new) in join(self.group(number).unwrap_or(&NO_GROUP).iter(), changes) {
                group.push(stream, new.or(old.as_deref()).unwrap_or_default());
            }
            let shelf = self.0.make(shelf_of(number));
            shelf.set(number, group.finish());
            if shelf.is_empty() {
                self.0.set(shelf_of(number), Shelf::default());
            }
        }
    }

    /// Gives up its own copy of whatever `other` has just the same. That only saves memory and time.
    pub fn share(&mut self, other: &Version) {
        self.0.share(&other.0);
    }

    /// Moves its old groups to the pager's file, unless another version shares them. Versions that are made from it later
    /// share them there. No answer changes while the file can be read, but a lookup in such a group takes a read.
    pub fn page_out(&mut self, pager: &Arc<Pager>) {
        self.0.page_out_all_but(SHELVES_IN_MEMORY, pager);
    }

    /// A copy that shares nothing with it, and what it can with `like`. For a caller that accounts for who holds memory.
    pub fn copy_like(&self, like: &Version) -> Version {
        Version(self.0.copy_like(Some(&like.0)))
    }

    /// A hash of the set, which is the same however it was made. It is stored, so it must never change.
    pub fn digest(&self) -> [u8; 16] {
        let digests = Vec::from_iter(self.groups().map(|group| *group.digest()));
        *blake3::hash(digests.as_flattened()).as_bytes().first_chunk().expect("a hash is longer")
    }

    fn groups(&self) -> impl DoubleEndedIterator<Item = &Group> {
        self.0.iter().flat_map(|(_, shelf)| shelf.iter().map(|(_, group)| group))
    }

    #[inline]
    fn group(&self, number: u16) -> Option<&Group> {
        self.0.get(shelf_of(number))?.get(number)
    }

    /// The first range of `id`'s stream that reaches `id` or lies after it.
    #[inline]
    fn range_from(&self, id: Id) -> Option<Range<u64>> {
        self.group(id.stream.group())?.reaching(id.stream, id.counter)
    }
}

impl Eq for Version {}

impl Hash for Version {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest().hash(state);
    }
}

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.spans()).finish()
    }
}

impl Extend<Span> for Version {
    fn extend<I: IntoIterator<Item = Span>>(&mut self, spans: I) {
        spans.into_iter().for_each(|span| self.insert(span));
    }
}

impl FromIterator<Span> for Version {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Version {
        let mut version = Version::default();
        version.extend(spans);
        version
    }
}

impl From<Vec<Span>> for Version {
    fn from(mut spans: Vec<Span>) -> Version {
        // Sorted first, so that hostile input cannot make every insert shift the rest.
        spans.sort_unstable();
        let mut version = Version::default();
        for spans in spans.chunk_by(|a, b| a.start.stream.group() == b.start.stream.group()) {
            let (number, mut group) = (spans[0].start.stream.group(), Group::default());
            spans.iter().filter(|span| !span.counters().is_empty()).for_each(|&span| group.insert(span));
            if !group.is_empty() {
                version.0.make(shelf_of(number)).set(number, group.finish());
            }
        }
        version
    }
}

impl From<Version> for Vec<Span> {
    fn from(version: Version) -> Vec<Span> {
        version.spans().collect()
    }
}
