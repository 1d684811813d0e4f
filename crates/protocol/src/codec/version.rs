//! A version as its difference from one that the reader already has.
//!
//! Streams that both have are named by their place, and nearly always differ only in where they end. That is a gap and
//! a step: about ten bits for each stream that moved between two cuts, and nothing for one that did not.

use super::bits::{BitReader, BitWriter, number_bits};
use super::ranges;
use super::{Malformed, require};
use driftline_text::{Counters, StreamId, Version};
use smallvec::SmallVec;
use std::{collections::VecDeque, ops::Range, sync::Arc};

/// Differences add up along a link, so the whole needs a limit too.
const MAX_RANGES: usize = 1 << 24;
const MOST_COMPARED: usize = 4096;
const ORDER_BITS: u32 = 5;

/// The more that `version` has in common with `against`, the fewer bytes it takes.
pub fn encode_version(version: &Version, against: &Version) -> Vec<u8> {
    let mut out = BitWriter::default();
    Difference::between(version, against).write(&mut out);
    out.finish()
}

/// `against` must be what the writer used: with any other, the result is an error or another version.
pub fn decode_version(bytes: &[u8], against: &Version) -> Result<Version, Malformed> {
    read_difference(BitReader::new(bytes), against.clone())
}

/// Sends versions along one link, each against the closest of the last few. A repeat costs one byte.
#[derive(Clone, Default)]
pub struct VersionEncoder(RecentVersions);

impl VersionEncoder {
    /// For a new link.
    pub fn new() -> VersionEncoder {
        VersionEncoder::default()
    }

    /// The most streams that it can code against.
    pub fn most_streams(&self) -> usize {
        self.0.versions.iter().map(|version| version.stream_count()).max().unwrap_or_default()
    }

    /// The decoder must be told the same, at the same point.
    pub fn know(&mut self, version: Arc<Version>) {
        self.0.remember(version);
    }

    /// The other end must decode these in the same order.
    pub fn encode(&mut self, version: &Arc<Version>) -> Vec<u8> {
        self.encode_sparing(version, |_| None)
    }

    /// `spare` is shown what the version will be coded against. If it returns more ids, they count as known too, and the
    /// decoder must be [given](VersionDecoder::give) them first.
    pub fn encode_sparing(
        &mut self,
        version: &Arc<Version>,
        spare: impl FnOnce(&Version) -> Option<Version>,
    ) -> Vec<u8> {
        let recent = &self.0.versions;
        let same = recent.iter().position(|old| Arc::ptr_eq(old, version));
        if let Some(at) = same.or_else(|| recent.iter().position(|old| old == version)) {
            self.0.repeated = at;
            return vec![at as u8];
        }
        let last = version.streams().next_back().unwrap_or(StreamId(0));
        let candidates = recent.iter().map(|old| old.within(&(StreamId(0)..=last))).enumerate();
        let (at, mut against) = candidates.min_by_key(|(_, old)| rough_bits(version, old)).expect("never empty");
        let (is_shortened, spared) = (against.stream_count() < recent[at].stream_count(), spare(&against));
        let mut out = BitWriter::default();
        out.put_bits(at as u64, 8);
        out.put_bits(is_shortened.into(), 1);
        out.put_bits(spared.is_some().into(), 1);
        if is_shortened {
            out.put_bits(last.0, 64);
        }
        spared.iter().for_each(|spared| against.merge(spared));
        Difference::between(version, &against).write(&mut out);
        self.0.remember(version.clone());
        out.finish()
    }
}

/// The receiving end of a [`VersionEncoder`].
#[derive(Clone, Default)]
pub struct VersionDecoder {
    recent: RecentVersions,
    given: VecDeque<Version>,
}

impl VersionDecoder {
    /// More than an encoder's caller may spare before it sends any of the versions.
    pub const MOST_GIVEN: usize = 16;

    /// For a new link.
    pub fn new() -> VersionDecoder {
        VersionDecoder::default()
    }

    /// See [`VersionEncoder::know`].
    pub fn know(&mut self, version: Arc<Version>) {
        self.recent.remember(version);
    }

    /// See [`VersionEncoder::encode_sparing`].
    pub fn give(&mut self, spared: Version) -> Result<(), Malformed> {
        self.given.push_back(spared);
        require(self.given.len() <= Self::MOST_GIVEN)
    }

    /// The result shares what it can with a version that it is `like`. A repeat comes back as the very same `Arc`.
    pub fn decode(&mut self, bytes: &[u8], like: &Version) -> Result<Arc<Version>, Malformed> {
        let (&at, difference) = bytes.split_first().ok_or(Malformed)?;
        let old = self.recent.versions.get(at.into()).ok_or(Malformed)?;
        if difference.is_empty() {
            self.recent.repeated = at.into();
            return Ok(old.clone());
        }
        let mut bits = BitReader::new(difference);
        let (is_shortened, is_spared) = (bits.take_bits(1)? == 1, bits.take_bits(1)? == 1);
        let last = StreamId(if is_shortened { bits.take_bits(64)? } else { u64::MAX });
        let mut against = old.within(&(StreamId(0)..=last));
        if is_spared {
            against.merge(&self.given.pop_front().ok_or(Malformed)?);
        }
        let mut version = read_difference(bits, against)?;
        version.share(like);
        let version = Arc::new(version);
        self.recent.remember(version.clone());
        Ok(version)
    }
}

/// What a version takes against another. Only so many streams are looked at, since a whole cut has a million.
fn rough_bits(version: &Version, against: &Version) -> u64 {
    let bits = |(_, new, old): (_, Counters, Counters)| match (Changed { gap: 0, old, new }) {
        Changed { old, new, .. } if old.is_empty() => 40 + 24 * new.len() as u64,
        changed => match changed.step(Direction::Forward).max(changed.step(Direction::Back)) {
            0 => ranges::rough_bits(&changed.old, &changed.new),
            step => 4 + u64::from(step.ilog2()),
        },
    };
    let unseen = version.stream_count().abs_diff(against.stream_count()).saturating_sub(MOST_COMPARED);
    version.differences(against).take(MOST_COMPARED).map(bits).sum::<u64>() + 64 * unseen as u64
}

/// What both ends of a link remember, oldest first.
#[derive(Clone)]
struct RecentVersions {
    versions: VecDeque<Arc<Version>>,
    /// The last to be repeated is never forgotten: the stable cut is sent again and again while a member is silent.
    repeated: usize,
}

impl Default for RecentVersions {
    fn default() -> RecentVersions {
        RecentVersions { versions: [Arc::default()].into(), repeated: 0 }
    }
}

impl RecentVersions {
    const KEPT: usize = 6;

    fn remember(&mut self, version: Arc<Version>) {
        if self.versions.len() == Self::KEPT {
            self.versions.remove(if self.repeated == 0 { 1 } else { 0 });
            self.repeated = self.repeated.saturating_sub(1);
        }
        self.versions.push_back(version);
    }
}

#[derive(Default)]
struct Difference<'a> {
    changed: Vec<Changed<'a>>,
    added: Vec<(StreamId, Counters<'a>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Forward,
    Back,
}

struct Changed<'a> {
    /// The unchanged streams before it.
    gap: u64,
    old: Counters<'a>,
    new: Counters<'a>,
}

impl Changed<'_> {
    /// How far its end moved in the given direction, or 0 if that is not all that happened.
    fn step(&self, direction: Direction) -> u64 {
        match (self.old.split_last(), self.new.split_last()) {
            (Some((old, old_rest)), Some((new, new_rest))) if old.start == new.start && old_rest == new_rest => {
                if direction == Direction::Back {
                    old.end.saturating_sub(new.end)
                } else {
                    new.end.saturating_sub(old.end)
                }
            }
            _ => 0,
        }
    }
}

impl<'a> Difference<'a> {
    fn between(version: &'a Version, against: &'a Version) -> Difference<'a> {
        let (mut difference, mut next) = (Difference::default(), 0);
        for (stream, new, old) in version.differences(against) {
            match against.rank(stream) {
                Ok(rank) => {
                    difference.changed.push(Changed { gap: (rank - next) as u64, old, new });
                    next = rank + 1;
                }
                Err(_) => difference.added.push((stream, new)),
            }
        }
        difference
    }

    fn write(&self, out: &mut BitWriter) {
        out.put_number(self.changed.len() as u64, 0);
        if !self.changed.is_empty() {
            let backwards = 2 * self.changed.iter().filter(|changed| changed.step(Direction::Back) > 0).count()
                > self.changed.len();
            let direction = if backwards { Direction::Back } else { Direction::Forward };
            let steps: Vec<u64> = self.changed.iter().map(|changed| changed.step(direction)).collect();
            let order = best_order(&steps);
            out.put_bits(backwards.into(), 1);
            out.put_bits(order.into(), ORDER_BITS);
            for (changed, step) in self.changed.iter().zip(steps) {
                out.put_number(changed.gap, 0);
                out.put_number(step, order);
                if step == 0 {
                    ranges::write_difference(out, &changed.old, &changed.new);
                }
            }
        }
        out.put_number(self.added.len() as u64, 0);
        let mut before = StreamId(0);
        for (stream, ranges) in &self.added {
            write_stream(out, *stream, std::mem::replace(&mut before, *stream));
            ranges::write_whole(out, ranges);
        }
    }
}

fn best_order(numbers: &[u64]) -> u32 {
    let typical = numbers.iter().map(|number| (number | 1).ilog2() as usize).sum::<usize>() / numbers.len();
    let typical = typical.clamp(1, (1 << ORDER_BITS) - 2) as u32;
    let bits = |order| numbers.iter().map(|&number| number_bits(number, order)).sum::<u64>();
    (typical - 1..=typical + 1).min_by_key(|&order| bits(order)).expect("three orders")
}

/// Within a group the authors rise by small steps. An ungrouped stream is followed by all 64 bits of the next, which the
/// ledger's older entries and claims rest on.
fn write_stream(out: &mut BitWriter, stream: StreamId, before: StreamId) {
    if before.group() < StreamId::FIRST_GROUP {
        return out.put_bits(stream.0, 64);
    }
    out.put_number((stream.0 >> u32::BITS) - (before.0 >> u32::BITS), 1);
    out.put_bits(stream.0, u32::BITS);
}

fn read_stream(bits: &mut BitReader, before: StreamId) -> Result<StreamId, Malformed> {
    if before.group() < StreamId::FIRST_GROUP {
        return bits.take_bits(64).map(StreamId);
    }
    let high = bits.take_number(1)?.checked_add(before.0 >> u32::BITS).and_then(|high| u32::try_from(high).ok());
    Ok(StreamId(u64::from(high.ok_or(Malformed)?) << u32::BITS | bits.take_bits(u32::BITS)?))
}

/// The result shares with `against` every group that has not changed.
fn read_difference(mut bits: BitReader, against: Version) -> Result<Version, Malformed> {
    let (mut streams, mut next) = (Vec::<(StreamId, SmallVec<[Range<u64>; 1]>)>::new(), 0usize);
    let changed = bits.take_number(0)?;
    let (backwards, order) =
        if changed > 0 { (bits.take_bits(1)? == 1, bits.take_bits(ORDER_BITS)?) } else { (false, 0) };
    for _ in 0..changed {
        let rank = next.saturating_add(usize::try_from(bits.take_number(0)?).map_err(|_| Malformed)?);
        let (stream, old) = against.nth_stream(rank).ok_or(Malformed)?;
        next = rank + 1;
        let step = bits.take_number(order as u32)?;
        if step == 0 {
            streams.push((stream, ranges::read_difference(&mut bits, &old)?.into()));
        } else {
            let (last, rest) = old.split_last().ok_or(Malformed)?;
            let end = if backwards { last.end.checked_sub(step) } else { last.end.checked_add(step) };
            let last = last.start..end.filter(|&end| end > last.start).ok_or(Malformed)?;
            streams.push((stream, rest.iter().cloned().chain([last]).collect()));
        }
    }
    let mut before = StreamId(0);
    for _ in 0..bits.take_number(0)? {
        before = read_stream(&mut bits, before)?;
        streams.push((before, ranges::read_whole(&mut bits)?));
    }
    bits.finish()?;
    streams.sort_by_key(|(stream, _)| *stream);
    require(streams.is_sorted_by(|a, b| a.0 < b.0))?;
    let mut version = against;
    version.replace_streams(&streams);
    require(version.stream_count() + version.holes() <= MAX_RANGES)?;
    Ok(version)
}
