//! A version vector that may have holes.
//!
//! A stream runs through all documents, and documents catch up one by one, so a peer can hold a stream's later edits
//! without its earlier ones. Once it has caught up, each stream is a single range from zero: a plain version vector.
//!
//! Malkhi and Terry call the holes exceptions ("Concise Version Vectors in WinFS", DISC 2005).

mod ranges;

use crate::{Id, Span, StreamId};
use ranges::{List, Ranges};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// So many are merged in quicker one by one.
const FEW_RANGES: usize = if cfg!(test) { 1 } else { 16 };

/// A set of ids. Lookups cost the logarithm of the number of streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Span>", into = "Vec<Span>")]
pub struct Version {
    /// Sorted, and apart from `ranges` so that a search touches few cache lines.
    streams: Vec<StreamId>,
    /// None is empty.
    ranges: Vec<Ranges>,
}

impl Version {
    /// Whether it has no id.
    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// The streams of which it has any id, in order.
    pub fn streams(&self) -> &[StreamId] {
        &self.streams
    }

    /// Whether it has any id of this stream.
    pub fn has_stream(&self, stream: StreamId) -> bool {
        self.search(stream).is_ok()
    }

    /// The counters that it has of one stream, in order.
    pub fn ranges(&self, stream: StreamId) -> &[Range<u64>] {
        self.search(stream).map_or(&[], |at| self.ranges[at].as_slice())
    }

    /// Each stream with its counters, in order.
    pub fn by_stream(&self) -> impl Iterator<Item = (StreamId, &[Range<u64>])> {
        self.streams.iter().zip(&self.ranges).map(|(&stream, ranges)| (stream, ranges.as_slice()))
    }

    /// How many gaps lie between the ranges of its streams.
    pub fn holes(&self) -> usize {
        self.ranges.iter().map(|ranges| ranges.len() - 1).sum()
    }

    /// All its ids, in order.
    pub fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        let streams = self.streams.iter().zip(&self.ranges);
        streams.flat_map(|(&stream, ranges)| ranges.iter().map(move |range| Span::new(stream, range)))
    }

    /// Whether it has this id.
    pub fn contains(&self, id: Id) -> bool {
        self.covers(id.into())
    }

    /// Whether it has every id of `span`.
    pub fn covers(&self, span: Span) -> bool {
        let wanted = span.counters();
        let spans_it = |range: &Range<u64>| range.start <= wanted.start && wanted.end <= range.end;
        span.len == 0 || self.range_from(span.start).is_some_and(spans_it)
    }

    /// Whether each id of `span` is in it or in `other`.
    pub fn covers_with(&self, other: &Version, span: Span) -> bool {
        self.covers(span) || Version::from_iter([span]).without(self).spans().all(|rest| other.covers(rest))
    }

    /// Whether it has any id of `span`.
    pub fn touches(&self, span: Span) -> bool {
        span.len > 0 && self.range_from(span.start).is_some_and(|range| range.start < span.end().counter)
    }

    /// Whether it has every id that `other` has.
    pub fn includes(&self, other: &Version) -> bool {
        other.beside(self).all(|(_, theirs, ours)| ours.is_some_and(|ours| ours.includes(theirs)))
    }

    /// Whether the two have an id in common.
    pub fn overlaps(&self, other: &Version) -> bool {
        other.spans().any(|span| self.touches(span))
    }

    /// Adds the ids of `span`.
    pub fn insert(&mut self, span: Span) {
        let new = span.counters();
        if new.is_empty() {
            return;
        }
        let at = self.search(span.start.stream).unwrap_or_else(|at| {
            self.streams.insert(at, span.start.stream);
            self.ranges.insert(at, Ranges::default());
            at
        });
        self.ranges[at].insert(new);
    }

    /// Adds every id of `other`.
    pub fn merge(&mut self, other: &Version) {
        for (stream, theirs) in other.by_stream() {
            let mut all = Vec::new();
            if let Some(at) = self.search(stream).ok().filter(|_| theirs.len() > FEW_RANGES) {
                // In order, so that each goes at the end. A ship that is back leaves tens of thousands of holes.
                all.extend(std::mem::take(&mut self.ranges[at]).iter().chain(theirs.iter().cloned()));
                all.sort_by_key(|range| range.start);
            }
            let ranges = if all.is_empty() { theirs } else { &all };
            self.extend(ranges.iter().map(|range| Span::new(stream, range.clone())));
        }
    }

    /// The ids that it has and `other` lacks.
    pub fn without(&self, other: &Version) -> Version {
        let mut rest = Version::default();
        for (stream, ours, theirs) in self.beside(other) {
            let (mut holes, mut kept) = (theirs.map_or(&[][..], Ranges::as_slice), List::new());
            for &Range { mut start, end } in ours.as_slice() {
                if holes.first().is_some_and(|hole| hole.end <= start) {
                    holes = &holes[holes.partition_point(|hole| hole.end <= start)..];
                }
                for hole in holes.iter().take_while(|hole| hole.start < end) {
                    kept.extend((start < hole.start).then_some(start..hole.start));
                    start = hole.end;
                }
                kept.extend((start < end).then_some(start..end));
            }
            if !kept.is_empty() {
                rest.streams.push(stream);
                rest.ranges.push(Ranges::List(kept));
            }
        }
        rest
    }

    /// The ids that both have.
    pub fn intersection(&self, other: &Version) -> Version {
        self.without(&self.without(other))
    }

    /// Each of its streams, with its own ranges and `other`'s. Two versions mostly have the same streams, so the place
    /// after the last match is tried before a search.
    fn beside<'a>(&'a self, other: &'a Version) -> impl Iterator<Item = (StreamId, &'a Ranges, Option<&'a Ranges>)> {
        let mut next = 0;
        self.streams.iter().zip(&self.ranges).map(move |(&stream, ours)| {
            let found = match other.streams.get(next) {
                Some(&guess) if guess == stream => Ok(next),
                Some(&guess) if guess < stream => other.search(stream),
                _ => Err(next),
            };
            next = found.map_or_else(|place| place, |at| at + 1);
            (stream, ours, found.ok().map(|at| &other.ranges[at]))
        })
    }

    /// As `binary_search`. Streams are spread about evenly, so a guess by proportion saves most of the cache misses.
    fn search(&self, stream: StreamId) -> Result<usize, usize> {
        const NEAR: usize = 4;
        let streams = &self.streams[..];
        if let [first, .., last] = streams
            && streams.len() > 4 * NEAR
        {
            let share = stream.0.saturating_sub(first.0) as f64 / (last.0 - first.0) as f64;
            let start = ((share * streams.len() as f64) as usize).clamp(NEAR, streams.len() - NEAR) - NEAR;
            let near = &streams[start..start + 2 * NEAR];
            if (near[0]..=near[2 * NEAR - 1]).contains(&stream) {
                let at = start + near.iter().filter(|&&other| other < stream).count();
                return if streams[at] == stream { Ok(at) } else { Err(at) };
            }
        }
        streams.binary_search(&stream)
    }

    /// The first range of `id`'s stream that reaches `id` or lies after it.
    fn range_from(&self, id: Id) -> Option<&Range<u64>> {
        self.ranges[self.search(id.stream).ok()?].reaching(id.counter)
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
        let mut version: Version = spans.into_iter().collect();
        version.ranges.iter_mut().for_each(Ranges::shrink_to_fit);
        version
    }
}

impl From<Version> for Vec<Span> {
    fn from(version: Version) -> Vec<Span> {
        version.spans().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeSet;

    fn ids(spans: impl Iterator<Item = Span>) -> BTreeSet<Id> {
        spans.flat_map(|span| (0..span.len).map(move |n| span.start.plus(n))).collect()
    }

    fn random_span(rng: &mut SmallRng) -> Span {
        let start = Id { stream: StreamId(rng.random_range(0..2)), counter: rng.random_range(0..30) };
        Span { start, len: rng.random_range(0..8) }
    }

    #[test]
    fn finds_streams_however_they_are_spread() {
        let rng = &mut SmallRng::seed_from_u64(2);
        for count in 0..200 {
            let stream = |number: u64| StreamId(number.pow(1 + count % 3) + rng.random_range(0..3));
            let version: Version = (0..u64::from(count)).map(stream).map(|stream| Span::new(stream, 0..1)).collect();
            for near in version.streams().iter().flat_map(|stream| stream.0.saturating_sub(1)..=stream.0 + 1) {
                assert_eq!(version.search(StreamId(near)), version.streams().binary_search(&StreamId(near)));
            }
        }
    }

    #[test]
    fn behaves_like_a_set_of_ids() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let spans: Vec<Span> = (0..12).map(|_| random_span(rng)).collect();
            let [(a, a_ids), (b, b_ids)] =
                [&spans[..8], &spans[8..]].map(|part| (Version::from(part.to_vec()), ids(part.iter().copied())));
            assert_eq!(ids(a.spans()), a_ids);
            assert_eq!(a, spans[..8].iter().copied().collect());
            assert_eq!(ids(a.without(&b).spans()), &a_ids - &b_ids);
            assert_eq!(ids(a.intersection(&b).spans()), &a_ids & &b_ids);
            let mut both = a.clone();
            both.merge(&b);
            assert_eq!(both, Version::from(spans.clone()));
            assert_eq!(a.includes(&b), a_ids.is_superset(&b_ids));
            assert_eq!(a.overlaps(&b), !a_ids.is_disjoint(&b_ids));
        }
    }
}
