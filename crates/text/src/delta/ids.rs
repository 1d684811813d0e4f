//! Ids and keys that have nothing to do with their neighbours, coded against the two versions.

use super::odds::{NumberOdds, Odds};
use crate::coding::Coder;
use crate::{Id, StreamId, Version};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

/// Two pieces of one stream that are this close were probably written in one sitting.
const SITTING: u64 = 128;
const MAX_KNOWN_KEYS: usize = 1 << 16;

/// So many nodes of a [`Choice`]'s tree get their odds at a time.
const NODES_AT_ONCE: usize = 64;

/// Streams with the counters that they may have, and how often each has come up.
///
/// A cut has every stream that there has ever been, and a document has few. So nothing is kept for each stream.
struct Choice {
    /// Each may have counters up to its last in `cut`, and from its first that `since` lacks.
    streams: Version,
    since: Version,
    cut: Version,
    count: usize,
    /// A binary tree over the streams' ranks.
    odds: Vec<Option<Box<[Odds; NODES_AT_ONCE]>>>,
    /// The stream that was last looked up. A piece is asked about several times.
    recent: RefCell<Option<(StreamId, usize, Range<u64>)>>,
}

impl Choice {
    fn new(since: &Version, cut: &Version) -> Choice {
        let (streams, since, cut) = (cut.without(since), since.clone(), cut.clone());
        Choice { count: streams.stream_count(), streams, since, cut, odds: Vec::new(), recent: RefCell::default() }
    }

    fn counters(&self, stream: StreamId) -> Range<u64> {
        let held = self.since.ranges(stream).first().filter(|held| held.start == 0).map_or(0, |held| held.end);
        held..self.cut.ranges(stream).last().map_or(held, |last| last.end)
    }

    /// The rank of the id's stream and its counters, if the id is among those.
    fn find(&self, id: Id) -> Option<(usize, Range<u64>)> {
        let recent = &mut *self.recent.borrow_mut();
        if recent.as_ref().is_none_or(|recent| recent.0 != id.stream) {
            *recent = Some((id.stream, self.streams.rank(id.stream).ok()?, self.counters(id.stream)));
        }
        recent.clone().map(|(_, rank, counters)| (rank, counters)).filter(|it| it.1.contains(&id.counter))
    }

    fn code(&mut self, coder: &mut impl Coder, rank: usize, id: Id) -> Id {
        self.odds.resize(self.count.div_ceil(NODES_AT_ONCE), None);
        let mut ranks = 0..self.count;
        while ranks.len() > 1 {
            let middle = ranks.start.midpoint(ranks.end);
            let odds = self.odds[middle / NODES_AT_ONCE].get_or_insert_with(|| Box::new([Odds::EVEN; NODES_AT_ONCE]));
            let is_lower = coder.flag(&mut odds[middle % NODES_AT_ONCE], rank < middle);
            ranks = if is_lower { ranks.start..middle } else { middle..ranks.end };
        }
        let recent = self.recent.take().filter(|recent| recent.1 == ranks.start).unwrap_or_else(|| {
            let (stream, _) = self.streams.nth_stream(ranks.start).expect("the rank is below the count");
            (stream, ranks.start, self.counters(stream))
        });
        let (stream, _, Range { start, end }) = *self.recent.get_mut().insert(recent);
        Id { stream, counter: start + coder.uniform(end - start, id.counter.wrapping_sub(start)) }
    }
}

pub struct Ids {
    /// What was written between the two versions, and then everything in the cut.
    choices: [Choice; 2],
    chosen: [Odds; 2],
    /// The keys that the added pieces have.
    keys: Range<u64>,
    known_keys: BTreeMap<Id, u64>,
    follows_left: [Odds; 2],
    followed_left: bool,
    key_errors: [NumberOdds; 4],
}

impl Ids {
    pub fn new(since: &Version, cut: &Version, keys: Range<u64>) -> Ids {
        let bits = 64 - keys.end.saturating_sub(keys.start).leading_zeros();
        Ids {
            choices: [Choice::new(since, cut), Choice::new(&Version::default(), cut)],
            chosen: [Odds::percent(98); 2],
            keys,
            known_keys: BTreeMap::new(),
            follows_left: [Odds::percent(20), Odds::percent(70)],
            followed_left: false,
            key_errors: [6, 6, bits.saturating_sub(4), bits.saturating_sub(3)].map(NumberOdds::about),
        }
    }

    /// About how many bits [`Ids::id`] would take.
    pub fn cost(&self, id: Id) -> u32 {
        let choice = &self.choices[0];
        choice.find(id).map_or(32, |(_, counters)| (counters.end - counters.start).ilog2() + choice.count.ilog2())
    }

    pub fn id(&mut self, coder: &mut impl Coder, id: Id) -> Id {
        for (choice, chosen) in self.choices.iter_mut().zip(&mut self.chosen) {
            let rank = choice.find(id).map(|(rank, _)| rank);
            if choice.count > 0 && coder.flag(chosen, rank.is_some()) {
                return choice.code(coder, rank.unwrap_or(0), id);
            }
        }
        let [stream, counter] =
            [id.stream.0, id.counter].map(|number| coder.number(&mut NumberOdds::about(64), number));
        Id { stream: StreamId(stream), counter }
    }

    /// The key of the piece that starts at `id`. `left` would continue the piece before it, as an append nearly does.
    pub fn key(&mut self, coder: &mut impl Coder, id: Id, left: u64, key: u64) -> u64 {
        let (guess, context) = self.guess_key(id);
        let closer = key >= left && (key - left) * 4 < key.abs_diff(guess);
        self.followed_left = coder.flag(&mut self.follows_left[usize::from(self.followed_left)], closer);
        let key = match self.followed_left {
            true => left.wrapping_add(coder.number(&mut self.key_errors[0], key.wrapping_sub(left))),
            false => self.key_errors[context].near(coder, guess, key),
        };
        if self.known_keys.len() < MAX_KNOWN_KEYS {
            self.known_keys.insert(id, key);
        }
        key
    }

    /// Counters and keys both rise with time, so a stream's other pieces say roughly what this one's key is.
    fn guess_key(&self, id: Id) -> (u64, usize) {
        let Some((_, counters)) = self.choices[0].find(id) else { return (self.keys.start, 3) };
        let known = |(other, key): (&Id, &u64)| (other.stream == id.stream).then_some((other.counter, *key));
        let before = self.known_keys.range(..=id).next_back().and_then(known);
        let after = self.known_keys.range(id.plus(1)..).next().and_then(known);
        let nearest = before.into_iter().chain(after).min_by_key(|(counter, _)| counter.abs_diff(id.counter));
        if let Some((counter, key)) = nearest.filter(|(counter, _)| counter.abs_diff(id.counter) < SITTING) {
            return (key.wrapping_add(id.counter.wrapping_sub(counter)), 1);
        }
        let (low, high) =
            (before.unwrap_or((counters.start, self.keys.start)), after.unwrap_or((counters.end, self.keys.end)));
        let rise =
            u128::from(high.1.saturating_sub(low.1)) * u128::from(id.counter - low.0) / u128::from(high.0 - low.0);
        (low.1.wrapping_add(rise as u64), if before.is_some() && after.is_some() { 2 } else { 3 })
    }
}
