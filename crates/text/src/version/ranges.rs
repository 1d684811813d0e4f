//! One stream's counters in a version: sorted ranges, with a gap between any two.
//!
//! There is nearly always just one. But while a vessel's edits come in, document by document, there are tens of
//! thousands, and each edit opens or closes a hole somewhere among them. A list that is changed like that is cut into
//! pages, so that an edit moves only its own page.

use crate::{Span, StreamId};
use smallvec::SmallVec;
use std::ops::{Deref, Range};
use std::sync::OnceLock;

/// A page starts with this many ranges, and is split at twice that.
const PAGE: usize = if cfg!(test) { 2 } else { 2048 };

pub type List = SmallVec<[Range<u64>; 1]>;

/// What a version has of one stream. It reads as a slice of ranges, in order.
#[derive(Clone, Debug)]
pub enum Counters<'a> {
    /// A version keeps only the end of a range from zero, and so has no slice to lend.
    One(Range<u64>),
    /// Any number of ranges.
    Many(&'a [Range<u64>]),
}

impl Deref for Counters<'_> {
    type Target = [Range<u64>];

    #[inline]
    fn deref(&self) -> &[Range<u64>] {
        match self {
            Counters::One(range) => std::slice::from_ref(range),
            Counters::Many(ranges) => ranges,
        }
    }
}

impl<'a> Counters<'a> {
    pub(super) const NONE: Counters<'static> = Counters::Many(&[]);

    pub(super) fn into_spans(self, stream: StreamId) -> impl DoubleEndedIterator<Item = Span> + 'a {
        (0..self.len()).map(move |at| Span::new(stream, self[at].clone()))
    }

    pub(super) fn covers(&self, span: Span) -> bool {
        let reaching = self.get(self.partition_point(|range| range.end <= span.start.counter));
        reaching.is_some_and(|range| range.start <= span.start.counter && span.end().counter <= range.end)
    }

    pub(super) fn without(&self, mut holes: &[Range<u64>]) -> List {
        let mut kept = List::new();
        for &Range { mut start, end } in self.iter() {
            if holes.first().is_some_and(|hole| hole.end <= start) {
                holes = &holes[holes.partition_point(|hole| hole.end <= start)..];
            }
            for hole in holes.iter().take_while(|hole| hole.start < end) {
                kept.extend((start < hole.start).then_some(start..hole.start));
                start = hole.end;
            }
            kept.extend((start < end).then_some(start..end));
        }
        kept
    }

    pub(super) fn union(&self, other: &[Range<u64>]) -> List {
        let (mut ours, mut other, mut both) = (&self[..], other, List::new());
        loop {
            let is_ours = other.first().is_none_or(|theirs| ours.first().is_some_and(|it| it.start < theirs.start));
            let Some(next) = (if is_ours { &mut ours } else { &mut other }).split_off_first() else { return both };
            match both.last_mut() {
                Some(last) if next.start <= last.end => last.end = last.end.max(next.end),
                _ => both.push(next.clone()),
            }
        }
    }
}

#[derive(Debug)]
pub enum Ranges {
    List(List),
    Paged(Box<Paged>),
}

#[derive(Debug)]
pub struct Paged {
    /// Two or more, and none is empty.
    pages: Vec<List>,
    /// Made for a reader that needs them in one piece, and dropped at the next change.
    joined: OnceLock<Vec<Range<u64>>>,
}

impl Ranges {
    fn pages(&self) -> &[List] {
        match self {
            Ranges::List(list) => std::slice::from_ref(list),
            Ranges::Paged(paged) => &paged.pages,
        }
    }

    pub fn len(&self) -> usize {
        self.pages().iter().map(List::len).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.pages().iter().flatten().cloned()
    }

    #[inline]
    pub fn as_slice(&self) -> &[Range<u64>] {
        match self {
            Ranges::List(list) => list,
            Ranges::Paged(paged) => paged.joined.get_or_init(|| {
                let mut joined = Vec::with_capacity(self.len());
                paged.pages.iter().for_each(|page| joined.extend_from_slice(page));
                joined
            }),
        }
    }

    pub fn shrink_to_fit(&mut self) {
        if let Ranges::List(list) = self {
            list.shrink_to_fit();
        }
    }

    /// The first that holds `counter` or lies after it.
    #[inline]
    pub fn reaching(&self, counter: u64) -> Option<&Range<u64>> {
        let list = match self {
            Ranges::List(list) => list,
            Ranges::Paged(paged) => paged.pages.get(paged.pages.partition_point(|page| end(page) <= counter))?,
        };
        list.get(list.partition_point(|range| range.end <= counter))
    }

    #[inline]
    pub fn includes(&self, other: &Ranges) -> bool {
        let covers = |range: &Range<u64>| {
            self.reaching(range.start).is_some_and(|ours| ours.start <= range.start && range.end <= ours.end)
        };
        other.pages().iter().all(|page| page.iter().all(covers))
    }

    #[inline]
    pub fn insert(&mut self, new: Range<u64>) {
        match self {
            Ranges::List(list) if list.len() <= 2 * PAGE || new.start > list[list.len() - PAGE - 1].end => {
                insert(list, new);
            }
            Ranges::List(list) => {
                let pages = list.chunks(PAGE).map(List::from).collect();
                *self = Ranges::Paged(Box::new(Paged { pages, joined: OnceLock::new() }));
                self.insert(new);
            }
            Ranges::Paged(paged) => {
                paged.insert(new);
                if let [only] = &mut paged.pages[..] {
                    *self = Ranges::List(std::mem::take(only));
                }
            }
        }
    }
}

impl Paged {
    fn insert(&mut self, mut new: Range<u64>) {
        self.joined.take();
        let pages = &mut self.pages;
        let at = pages.partition_point(|page| end(page) < new.start).min(pages.len() - 1);
        // It takes in whatever it meets on later pages.
        let reached = pages[at + 1..].partition_point(|page| page[0].start <= new.end);
        if reached > 0 {
            let last = &mut pages[at + reached];
            let met = last.partition_point(|range| range.start <= new.end);
            new.end = new.end.max(last[met - 1].end);
            last.drain(..met);
            let emptied = reached - usize::from(!last.is_empty());
            pages.drain(at + 1..=at + emptied);
        }
        insert(&mut pages[at], new);
        if pages[at].len() >= 2 * PAGE {
            let upper = pages[at].drain(PAGE..).collect();
            pages[at].shrink_to_fit();
            pages.insert(at + 1, upper);
        }
    }
}

fn end(page: &List) -> u64 {
    page[page.len() - 1].end
}

#[inline]
fn insert(list: &mut List, new: Range<u64>) {
    let first = list.partition_point(|range| range.end < new.start);
    let after = first + list[first..].partition_point(|range| range.start <= new.end);
    if first == after {
        // A hub has such lists for each child that is behind, and doubling would waste a third of them.
        if list.len() == list.capacity() {
            list.reserve_exact(list.len() / 8 + 4);
        }
        return list.insert(first, new);
    }
    list[first] = list[first].start.min(new.start)..list[after - 1].end.max(new.end);
    if after > first + 1 {
        list.drain(first + 1..after);
        if list.capacity() > 16 + 2 * list.len() {
            list.shrink_to_fit();
        }
    }
}

impl Default for Ranges {
    fn default() -> Ranges {
        Ranges::List(List::new())
    }
}

/// A copy is in one piece.
impl Clone for Ranges {
    fn clone(&self) -> Ranges {
        let mut list = List::with_capacity(self.len());
        list.extend(self.iter());
        Ranges::List(list)
    }
}

impl PartialEq for Ranges {
    #[inline]
    fn eq(&self, other: &Ranges) -> bool {
        match (self, other) {
            (Ranges::List(ours), Ranges::List(theirs)) => ours == theirs,
            _ => self.iter().eq(other.iter()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn pages_stay_short_and_hold_what_one_list_would() {
        let (rng, mut most_pages) = (&mut SmallRng::seed_from_u64(3), 0);
        for _ in 0..200 {
            let (mut ranges, mut list) = (Ranges::default(), List::new());
            for _ in 0..150 {
                let (start, longest) = (rng.random_range(0..300), if rng.random_bool(0.03) { 80 } else { 3 });
                let new = start..start + rng.random_range(1..=longest);
                ranges.insert(new.clone());
                insert(&mut list, new);
                assert_eq!(ranges.as_slice(), &list[..]);
                let counter = rng.random_range(0..400);
                assert_eq!(ranges.reaching(counter), list.iter().find(|range| range.end > counter));
                if let Ranges::Paged(paged) = &ranges {
                    assert!(paged.pages.iter().all(|page| (1..2 * PAGE).contains(&page.len())));
                    most_pages = most_pages.max(paged.pages.len());
                }
            }
        }
        assert!(most_pages > 10);
    }
}
