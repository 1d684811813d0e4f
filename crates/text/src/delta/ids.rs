//! Ids and keys that have nothing to do with their neighbours, coded against the two versions.

use super::odds::{NumberOdds, Odds};
use crate::coding::Coder;
use crate::{Id, StreamId, Version};
use std::collections::BTreeMap;
use std::ops::Range;

/// Two pieces of one stream that are this close were probably written in one sitting.
const SITTING: u64 = 128;
const MAX_KNOWN_KEYS: usize = 1 << 16;

/// Streams with the counters that they may have, and how often each has come up.
struct Choice {
    streams: Vec<(StreamId, Range<u64>)>,
    /// A binary tree over the streams' ranks.
    odds: Vec<Odds>,
}

impl Choice {
    fn new(streams: Vec<(StreamId, Range<u64>)>) -> Choice {
        Choice { odds: vec![Odds::EVEN; streams.len()], streams }
    }

    fn rank(&self, id: Id) -> Option<usize> {
        let rank = self.streams.binary_search_by_key(&id.stream, |(stream, _)| *stream).ok()?;
        self.streams[rank].1.contains(&id.counter).then_some(rank)
    }

    fn code(&mut self, coder: &mut impl Coder, rank: usize, id: Id) -> Id {
        let mut ranks = 0..self.streams.len();
        while ranks.len() > 1 {
            let middle = ranks.start.midpoint(ranks.end);
            ranks =
                if coder.flag(&mut self.odds[middle], rank < middle) { ranks.start..middle } else { middle..ranks.end };
        }
        let (stream, Range { start, end }) = self.streams[ranks.start].clone();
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
        let all: Vec<_> = cut.by_stream().map(|(stream, ranges)| (stream, 0..ranges[ranges.len() - 1].end)).collect();
        let after_since = |(stream, counters): &(StreamId, Range<u64>)| {
            let held = since.ranges(*stream).first().filter(|held| held.start == 0).map_or(0, |held| held.end);
            (held < counters.end).then_some((*stream, held..counters.end))
        };
        let bits = 64 - keys.end.saturating_sub(keys.start).leading_zeros();
        Ids {
            choices: [Choice::new(all.iter().filter_map(after_since).collect()), Choice::new(all)],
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
        let Choice { streams, .. } = &self.choices[0];
        let bits = |rank: usize| (streams[rank].1.end - streams[rank].1.start).ilog2() + streams.len().ilog2();
        self.choices[0].rank(id).map_or(32, bits)
    }

    pub fn id(&mut self, coder: &mut impl Coder, id: Id) -> Id {
        for (choice, chosen) in self.choices.iter_mut().zip(&mut self.chosen) {
            let rank = choice.rank(id);
            if !choice.streams.is_empty() && coder.flag(chosen, rank.is_some()) {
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
        let Some(rank) = self.choices[0].rank(id) else { return (self.keys.start, 3) };
        let known = |(other, key): (&Id, &u64)| (other.stream == id.stream).then_some((other.counter, *key));
        let before = self.known_keys.range(..=id).next_back().and_then(known);
        let after = self.known_keys.range(id.plus(1)..).next().and_then(known);
        let nearest = before.into_iter().chain(after).min_by_key(|(counter, _)| counter.abs_diff(id.counter));
        if let Some((counter, key)) = nearest.filter(|(counter, _)| counter.abs_diff(id.counter) < SITTING) {
            return (key.wrapping_add(id.counter.wrapping_sub(counter)), 1);
        }
        let counters = &self.choices[0].streams[rank].1;
        let (low, high) =
            (before.unwrap_or((counters.start, self.keys.start)), after.unwrap_or((counters.end, self.keys.end)));
        let rise =
            u128::from(high.1.saturating_sub(low.1)) * u128::from(id.counter - low.0) / u128::from(high.0 - low.0);
        (low.1.wrapping_add(rise as u64), if before.is_some() && after.is_some() { 2 } else { 3 })
    }
}
