//! The ids of one group of streams, in ten bytes for each stream that is a single range from zero.

use super::entries::{Entries, Loaded};
use super::entry::{Entry, IRREGULAR, key_of, search};
use super::pager::Pager;
use super::part::{Census, Part, join};
use super::ranges::{Counters, List, Ranges};
use crate::{Span, StreamId};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

/// So many ranges are merged in quicker one by one.
const FEW_RANGES: usize = if cfg!(test) { 1 } else { 16 };

/// The end of counters that an entry can hold by itself.
#[inline]
fn plain_end(counters: &[Range<u64>]) -> Option<u32> {
    let [Range { start: 0, end }] = *counters else { return None };
    u32::try_from(end).ok().filter(|&end| end < IRREGULAR)
}

#[derive(Clone, Default)]
pub struct Group {
    number: u16,
    /// Sorted. None is empty.
    entries: Entries,
    /// The streams that have a hole, do not begin at zero, or are very long, in any order.
    irregular: Vec<(StreamId, Ranges)>,
    digest: OnceLock<[u8; 16]>,
}

impl Group {
    /// Each stream with its counters, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (StreamId, Counters<'_>)> {
        self.entries.load().into_range(0..self.entries.len()).map(|entry| self.read(entry))
    }

    pub fn by(&self, author: u16) -> impl DoubleEndedIterator<Item = (StreamId, Counters<'_>)> {
        let entries = if self.entries.may_have(author) { self.entries.load() } else { Loaded::Borrowed(&[]) };
        let first = entries.partition_point(|&entry| self.stream(entry).author() < author);
        let end = entries.partition_point(|&entry| self.stream(entry).author() <= author);
        entries.into_range(first..end).map(|entry| self.read(entry))
    }

    pub fn nth(&self, place: usize) -> Option<(StreamId, Counters<'_>)> {
        self.entries.load().get(place).map(|&entry| self.read(entry))
    }

    #[inline]
    pub fn counters(&self, stream: StreamId) -> Counters<'_> {
        self.find(stream).map_or(Counters::NONE, |entry| self.read(entry).1)
    }

    /// The first range of the stream that holds `counter` or lies after it.
    #[inline]
    pub fn reaching(&self, stream: StreamId, counter: u64) -> Option<Range<u64>> {
        let entry = self.find(stream)?;
        match entry.place() {
            None => Some(0..entry.value.into()).filter(|range| counter < range.end),
            Some(place) => self.irregular[place].1.reaching(counter).cloned(),
        }
    }

    /// `span` must not be empty.
    #[inline]
    pub fn insert(&mut self, span: Span) {
        let (stream, new) = (span.start.stream, span.counters());
        self.digest.take();
        let at = self.search(stream).unwrap_or_else(|at| {
            self.add_entry(at, stream);
            at
        });
        let entries = self.entries.to_mut();
        let entry = entries[at];
        if entry.value < IRREGULAR && new.start <= entry.value.into() && new.end < IRREGULAR.into() {
            return entries[at].value = entry.value.max(new.end as u32);
        }
        let place = entry.place().unwrap_or_else(|| {
            let before = List::from_iter((entry.value > 0).then_some(0..entry.value.into()));
            self.make_irregular(at, stream, before)
        });
        let ranges = &mut self.irregular[place].1;
        ranges.insert(new);
        if let Ranges::List(list) = ranges
            && let Some(end) = plain_end(list)
        {
            self.entries.to_mut()[at].value = end;
            self.irregular.swap_remove(place);
            if let Some(Ok(moved)) = self.irregular.get(place).map(|(stream, _)| self.search(*stream)) {
                self.entries.to_mut()[moved].value = entry.value;
            }
        }
    }

    /// Adds a stream that follows all the others, unless it has no counters.
    pub fn push(&mut self, stream: StreamId, counters: &[Range<u64>]) {
        if counters.is_empty() {
            return;
        }
        let at = self.entries.len();
        self.digest.take();
        self.add_entry(at, stream);
        match plain_end(counters) {
            Some(end) => self.entries.to_mut()[at].value = end,
            None => _ = self.make_irregular(at, stream, counters.iter().cloned().collect()),
        }
    }

    /// The same with no spare room, since a finished group is kept for ever.
    pub fn finish(mut self) -> Group {
        self.entries.to_mut().shrink_to_fit();
        self.irregular.shrink_to_fit();
        self.irregular.iter_mut().for_each(|(_, ranges)| ranges.shrink_to_fit());
        self
    }

    /// It is worked out once, for all the versions that share the group.
    pub fn digest(&self) -> &[u8; 16] {
        self.digest.get_or_init(|| {
            let mut bytes = Vec::with_capacity(24 * self.entries.len());
            for (stream, counters) in self.iter() {
                for range in counters.iter() {
                    [stream.0, range.start, range.end].iter().for_each(|word| bytes.extend(word.to_le_bytes()));
                }
            }
            *blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is longer")
        })
    }

    /// As `binary_search`.
    #[inline]
    pub fn search(&self, stream: StreamId) -> Result<usize, usize> {
        search(&self.entries.load(), key_of(stream))
    }

    #[inline]
    fn find(&self, stream: StreamId) -> Option<Entry> {
        let entries = self.entries.load();
        search(&entries, key_of(stream)).ok().map(|at| entries[at])
    }

    #[inline]
    fn stream(&self, entry: Entry) -> StreamId {
        entry.stream(self.number)
    }

    #[inline]
    fn read(&self, entry: Entry) -> (StreamId, Counters<'_>) {
        let counters = match entry.place() {
            None => Counters::One(0..entry.value.into()),
            Some(place) => Counters::Many(self.irregular[place].1.as_slice()),
        };
        (self.stream(entry), counters)
    }

    fn add_entry(&mut self, at: usize, stream: StreamId) {
        self.number = stream.group();
        self.entries.to_mut().insert(at, Entry::new(key_of(stream), 0));
    }

    fn make_irregular(&mut self, at: usize, stream: StreamId, ranges: List) -> usize {
        let place = self.irregular.len();
        self.entries.to_mut()[at].value = IRREGULAR + place as u32;
        if place == 0 {
            // Many versions are a single span.
            self.irregular.reserve_exact(1);
        }
        self.irregular.push((stream, Ranges::List(ranges)));
        place
    }

    /// Each of its entries, with `other`'s for that stream. Two groups mostly have the same streams, so the place after
    /// the last match is tried before a search.
    fn beside<'a>(&'a self, other: &'a Group) -> impl Iterator<Item = (Entry, Option<Entry>)> {
        let (mut next, theirs) = (0, other.entries.load());
        self.entries.load().into_range(0..self.entries.len()).map(move |ours| {
            let found = match theirs.get(next) {
                Some(guess) if guess.key() == ours.key() => Ok(next),
                Some(guess) if guess.key() < ours.key() => search(&theirs, ours.key()),
                _ => Err(next),
            };
            next = found.map_or_else(|place| place, |at| at + 1);
            (ours, found.ok().map(|at| theirs[at]))
        })
    }

    /// Whether the stream of its own entry has all the counters of `other`'s.
    #[inline]
    fn covers(&self, ours: Entry, other: &Group, theirs: Entry) -> bool {
        match (ours.place(), theirs.place()) {
            (None, None) => ours.value >= theirs.value,
            (None, Some(place)) => other.irregular[place].1.reaching(ours.value.into()).is_none(),
            (Some(place), None) => {
                let first = self.irregular[place].1.reaching(0);
                first.is_some_and(|first| first.start == 0 && first.end >= theirs.value.into())
            }
            (Some(ours), Some(theirs)) => self.irregular[ours].1.includes(&other.irregular[theirs].1),
        }
    }

    /// Its streams that `other` does not have in full, each with the counters of both.
    pub fn not_in<'a>(&'a self, other: &'a Group) -> impl Iterator<Item = (StreamId, Counters<'a>, Counters<'a>)> {
        let lacks = |&(ours, theirs): &(Entry, Option<Entry>)| !theirs.is_some_and(|it| other.covers(it, self, ours));
        self.beside(other).filter(lacks).map(|(ours, theirs)| {
            (self.stream(ours), self.read(ours).1, theirs.map_or(Counters::NONE, |theirs| other.read(theirs).1))
        })
    }
}

impl Part for Group {
    fn is_empty(&self) -> bool {
        self.entries.len() == 0
    }

    fn census(&self) -> Census {
        Census { streams: self.entries.len(), holes: self.irregular.iter().map(|(_, ranges)| ranges.len() - 1).sum() }
    }

    fn bounds(&self) -> RangeInclusive<StreamId> {
        let [first, last] = self.entries.ends();
        self.stream(first)..=self.stream(last)
    }

    fn includes(&self, other: &Group) -> bool {
        let is_same = self.digest.get().is_some_and(|ours| other.digest.get() == Some(ours));
        is_same
            || other.entries.len() <= self.entries.len()
                && other.beside(self).all(|(theirs, ours)| ours.is_some_and(|ours| self.covers(ours, other, theirs)))
    }

    fn overlaps(&self, other: &Group) -> bool {
        other.iter().any(|(stream, counters)| {
            counters.iter().any(|range| self.reaching(stream, range.start).is_some_and(|it| it.start < range.end))
        })
    }

    fn merge(&mut self, other: &Group) {
        if other.entries.len() <= FEW_RANGES && other.census().holes <= FEW_RANGES {
            for (stream, counters) in other.iter() {
                counters.iter().for_each(|range| self.insert(Span::new(stream, range.clone())));
            }
            return;
        }
        let mut both = Group::default();
        for (stream, ours, theirs) in join(self.iter(), other.iter()) {
            both.push(stream, &ours.unwrap_or(Counters::NONE).union(&theirs.unwrap_or(Counters::NONE)));
        }
        *self = both.finish();
    }

    fn without(&self, other: &Group) -> Group {
        let mut rest = Group::default();
        self.not_in(other).for_each(|(stream, ours, theirs)| rest.push(stream, &ours.without(&theirs)));
        rest
    }

    fn within(&self, streams: &RangeInclusive<StreamId>) -> Group {
        let entries = self.entries.load();
        let first = entries.partition_point(|&entry| self.stream(entry) < *streams.start());
        let (rest, mut part) = (entries[first..].iter().map(|&entry| self.read(entry)), Group::default());
        rest.take_while(|(stream, _)| stream <= streams.end()).for_each(|(stream, it)| part.push(stream, &it));
        part
    }

    fn share(&mut self, _: &Group) {}

    fn page_out(&mut self, pager: &Arc<Pager>) {
        // Comparisons go by the digest, and so need not read the file.
        self.digest();
        self.entries.page_out(self.number, pager);
    }

    fn copy_like(&self, _: Option<&Group>) -> Group {
        self.clone()
    }
}

impl PartialEq for Group {
    fn eq(&self, other: &Group) -> bool {
        if let Some((ours, theirs)) = self.digest.get().zip(other.digest.get()) {
            return ours == theirs;
        }
        let is_same = |(&ours, &theirs): (&Entry, &Entry)| match ours.place().zip(theirs.place()) {
            Some((ours, theirs)) => self.irregular[ours] == other.irregular[theirs],
            None => ours == theirs,
        };
        self.entries.len() == other.entries.len() && self.entries.load().iter().zip(&*other.entries.load()).all(is_same)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn finds_streams_however_they_are_spread() {
        let rng = &mut SmallRng::seed_from_u64(2);
        for count in 0..200 {
            let mut group = Group::default();
            for number in 0..u64::from(count) {
                group.insert(Span::new(StreamId(number.pow(1 + count % 3) + rng.random_range(0..3)), 0..1));
            }
            let streams = Vec::from_iter(group.iter().map(|(stream, _)| stream));
            for near in streams.iter().flat_map(|stream| stream.0.saturating_sub(1)..=stream.0 + 1) {
                assert_eq!(group.search(StreamId(near)), streams.binary_search(&StreamId(near)));
            }
        }
    }
}
