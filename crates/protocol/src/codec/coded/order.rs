//! A guess at which character follows which, made from the edits alone.
//!
//! A delete of a range, and a seal, name their text run by run. Text that was typed lately is in runs of two or three
//! characters, but the link has carried the edits that cut it up. So it remembers the latest **breaks**: the characters that are not
//! followed by the next id of their stream.

use super::odds::Odds;
use super::size::Size;
use super::streams::StreamTable;
use driftline_text::coding::Coder;
use driftline_text::{Id, Span};

/// By [`Size`]. The first is 64 kB, which lasts for some 20,000 keystrokes. A link that carries few has a smaller table.
const MOST_BREAKS: [usize; 2] = [1 << 13, 1 << 10];
const FEWEST_BREAKS: usize = 1 << 6;
/// The end of a longer run is not looked for.
const REACH: u64 = 64;
/// How many deleted stretches in a row are passed over.
const MOST_SKIPS: usize = 8;

/// A newer one simply takes its place in the table. If it is out of date, it is merely a bad guess.
#[derive(Clone, Copy, Default)]
struct Break {
    /// More of its character's hash, and 0 in an empty place. The lowest bit is [`DELETED`].
    check: u16,
    /// Of the character that follows.
    stream_slot: u16,
    counter: u32,
}

/// Its character is gone, and so are all up to the one that it names.
const DELETED: u16 = 1;

#[derive(Clone, Default)]
pub struct Order {
    size: Size,
    breaks: Vec<Break>,
    written: usize,
}

impl Order {
    pub fn new(size: Size) -> Order {
        Order { size, ..Order::default() }
    }

    /// The `ids` have been put in after `anchor`.
    #[inline]
    pub fn insert(&mut self, anchor: Id, ids: Span, streams: &StreamTable) {
        let last = last_of(ids);
        match self.get(anchor) {
            Some(old) => {
                self.put(last, 0, Some(old));
                self.set(anchor, old.check & DELETED, ids.start, streams);
            }
            None if after(anchor) == ids.start => {}
            None => {
                self.set(last, 0, after(anchor), streams);
                self.set(anchor, 0, ids.start, streams);
            }
        }
    }

    /// One character has been deleted, which may have stood after `left`.
    #[inline]
    pub fn erase(&mut self, left: Id, id: Id, streams: &StreamTable) {
        let next = self.next(id, streams);
        if self.next(left, streams) == id {
            self.put(id, 0, None);
            self.set(left, 0, next, streams);
        } else {
            self.set(id, DELETED, next, streams);
        }
    }

    /// All from the `first` of some runs to the `last` has been deleted.
    pub fn cut(&mut self, first: Span, last: Span, streams: &StreamTable) {
        self.set(first.start, DELETED, self.next(last_of(last), streams), streams);
    }

    /// The character `next` has been seen to follow a run that has this `end`.
    pub fn join(&mut self, end: Id, next: Id, streams: &StreamTable) {
        if self.get(before(end)).is_none_or(|it| it.check & DELETED == 0) {
            self.set(before(end), 0, next, streams);
        }
    }

    /// Reads the place that an edit at this character needs.
    #[inline]
    pub fn prefetch(&self, id: Id) {
        std::hint::black_box(self.get(id));
    }

    #[inline]
    fn next(&self, id: Id, streams: &StreamTable) -> Id {
        self.get(id).map_or(after(id), |it| it.next(streams))
    }

    /// The first from `id` on that is not known to be deleted.
    fn standing_from(&self, id: Id, streams: &StreamTable) -> Id {
        let skip = |&id: &Id| self.get(id).filter(|it| it.check & DELETED != 0).map(|it| it.next(streams));
        std::iter::successors(Some(id), skip).take(1 + MOST_SKIPS).last().unwrap_or(id)
    }

    /// The length of the run that begins there, if its end is known.
    fn run_from(&self, start: Id) -> Option<u64> {
        let len_by = |at: u64| {
            let found = self.get(Id { counter: start.counter.wrapping_add(at), ..start })?;
            Some(at + u64::from(found.check & DELETED == 0)).filter(|&len| len > 0)
        };
        (0..REACH).find_map(len_by)
    }

    #[inline]
    fn get(&self, id: Id) -> Option<Break> {
        let (at, check) = self.place_of(id);
        self.breaks.get(at).copied().filter(|it| it.check & !DELETED == check)
    }

    #[inline]
    fn set(&mut self, id: Id, flags: u16, next: Id, streams: &StreamTable) {
        let stream_slot = (flags != 0 || next != after(id)).then(|| streams.slot_of(next.stream)).flatten();
        self.put(
            id,
            flags,
            stream_slot.map(|stream_slot| Break { check: 0, stream_slot, counter: next.counter as u32 }),
        );
    }

    #[inline]
    fn put(&mut self, id: Id, flags: u16, new: Option<Break>) {
        if new.is_some() && self.breaks.len() < self.size.pick(MOST_BREAKS) {
            self.grow();
        }
        let (at, check) = self.place_of(id);
        match (self.breaks.get_mut(at), new) {
            (Some(old), Some(new)) => *old = Break { check: check | flags, ..new },
            (Some(old), None) if old.check & !DELETED == check => *old = Break::default(),
            _ => {}
        }
    }

    /// In a table of twice the length, a break belongs in one of two places. It gets both.
    #[cold]
    fn grow(&mut self) {
        self.written += 1;
        if self.breaks.is_empty() {
            self.breaks = vec![Break::default(); FEWEST_BREAKS];
        } else if self.written > 2 * self.breaks.len() {
            self.breaks = self.breaks.repeat(2);
        }
    }

    /// Neighbours in a stream are neighbours in the table, so that typing and the search for a run's end stay in the cache.
    #[inline]
    fn place_of(&self, id: Id) -> (usize, u16) {
        let hash = (id.stream.0 ^ (id.counter / REACH).rotate_left(16)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let at = ((hash >> 32) + id.counter % REACH) as usize & self.breaks.len().wrapping_sub(1);
        (at, (hash >> 48) as u16 & !DELETED | 2)
    }
}

impl Break {
    fn next(self, streams: &StreamTable) -> Id {
        Id { stream: streams.slots[usize::from(self.stream_slot)].id, counter: self.counter.into() }
    }
}

/// How often the [`Order`] is right about a series of runs. The caller sorts its runs into so many `KINDS`.
#[derive(Clone)]
pub struct RunOdds<const KINDS: usize> {
    /// By what is known of the break, and how the last length was guessed.
    is_next: [[[Odds; 3]; 3]; KINDS],
    is_deleted: [Odds; KINDS],
    /// By whether its start was guessed, and the magnitude of the guess.
    is_as_long: [[[Odds; REACH.ilog2() as usize + 1]; 2]; KINDS],
    was_next: bool,
    /// 0 if the last length had no guess, 1 if that was wrong, and 2 if right.
    last_length: usize,
}

impl<const KINDS: usize> Default for RunOdds<KINDS> {
    fn default() -> Self {
        RunOdds {
            is_next: [Default::default(); KINDS],
            is_deleted: [Default::default(); KINDS],
            is_as_long: [Default::default(); KINDS],
            was_next: false,
            last_length: 0,
        }
    }
}

impl<const KINDS: usize> RunOdds<KINDS> {
    /// The start of the run that follows the one with this `end`. None if the caller must spell it out.
    pub fn start(
        &mut self,
        coder: &mut impl Coder,
        (order, streams): (&Order, &StreamTable),
        kind: usize,
        end: Id,
        known: Option<Id>,
    ) -> Option<Id> {
        let next = order.next(before(end), streams);
        let standing = order.standing_from(next, streams);
        let how = if standing != next { 2 } else { usize::from(next != end) };
        let start = match coder.flag(&mut self.is_next[kind][how][self.last_length], known == Some(standing)) {
            true => Some(standing),
            false => (standing != next && coder.flag(&mut self.is_deleted[kind], known == Some(next))).then_some(next),
        };
        self.was_next = start.is_some();
        start
    }

    /// The same for the length of the run that has this `start`.
    pub fn len(&mut self, coder: &mut impl Coder, order: &Order, kind: usize, start: Id, known: u64) -> Option<u64> {
        let odds = &mut self.is_as_long[kind][usize::from(std::mem::take(&mut self.was_next))];
        let guess = order.run_from(start);
        let len = guess.filter(|&guess| coder.flag(&mut odds[guess.ilog2() as usize], known == guess));
        self.last_length = usize::from(guess.is_some()) + usize::from(len.is_some());
        len
    }
}

fn after(id: Id) -> Id {
    Id { counter: id.counter.wrapping_add(1), ..id }
}

fn before(id: Id) -> Id {
    Id { counter: id.counter.wrapping_sub(1), ..id }
}

fn last_of(ids: Span) -> Id {
    before(Id { counter: ids.start.counter.wrapping_add(ids.len), ..ids.start })
}
