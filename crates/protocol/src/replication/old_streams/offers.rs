//! The sender's side: which streams of a cut it names, and its answers about them.

use super::talk::{Answer, Digest, Names, Offer, digest, outline};
use crate::codec::{VersionDecoder, encode_version};
use crate::config::Thresholds;
use crate::replication::message::Garbage;
use driftline_text::{StreamId, Version};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// One that is spelt out, roughly.
const BYTES_PER_STREAM: usize = 8;
/// Streams that are being written would not be found at the other end, so up to this many are spelt out. More cost a round trip
/// or two instead, and then only their ends are sent.
const MOST_SPELT_OUT: usize = 2048;
/// In an offer, each range is so many times as long as the next. The newest streams are the likeliest to differ.
const GROWTH: usize = 4;
/// How many ranges a longer one is cut into.
pub(super) const MOST_NAMES: usize = 32;

/// Whether the streams of this cut that were still being written may take more than `long_bytes`.
pub fn may_be_long(cut: &Version, long_bytes: usize) -> bool {
    cut.stream_count().min(MOST_SPELT_OUT) * BYTES_PER_STREAM > long_bytes
}

/// What this end has named, and may still be asked about.
pub struct Offers {
    open: BTreeMap<u32, Version>,
    made: u32,
    answer_streams: usize,
    /// The stable cut. None while the neighbour is not believed: it could not ask, so it is told everything.
    pub stable: Option<Arc<Version>>,
}

impl Offers {
    pub fn new(thresholds: &Thresholds) -> Offers {
        Offers { open: BTreeMap::new(), made: 0, answer_streams: thresholds.group_streams, stable: None }
    }

    /// The part of `cut` that is better named than coded `against` that version. On a link so slow that its newest
    /// streams may take more than `long_bytes`, that is all of it: a round trip is the lesser cost.
    pub fn make(&mut self, cut: &Version, against: &Version, long_bytes: usize) -> Option<(Offer, Version)> {
        let stable = self.stable.as_ref().filter(|_| self.open.len() < VersionDecoder::MOST_GIVEN)?;
        let is_worth_it = |part: &Version, known: &Version| {
            part.stream_count().saturating_sub(known.stream_count()) > self.answer_streams
        };
        is_worth_it(cut, against).then_some(())?;
        let (first, ..) = cut.differences(against).find(|(_, _, known)| known.is_empty())?;
        let last = match may_be_long(cut, long_bytes) {
            true => u64::MAX,
            false => first_spelt_out(cut, stable, MOST_SPELT_OUT.min(8 * self.answer_streams))?.0.checked_sub(1)?,
        };
        let streams = first..=StreamId(last);
        let named = cut.within(&streams);
        is_worth_it(&named, &against.within(&streams)).then_some(())?;

        let (mut parts, mut end, mut len) = (Vec::new(), named.stream_count(), self.answer_streams.div_ceil(GROWTH));
        while end > 0 {
            let start = end.saturating_sub(len);
            parts.insert(0, named.within(&(named.nth_stream(start)?.0..=named.nth_stream(end - 1)?.0)));
            (end, len) = (start, len * GROWTH);
        }
        self.made += 1;
        self.open.insert(self.made, named.clone());
        Some((Offer { number: self.made, names: Names::of(&parts) }, named))
    }

    pub fn answer(&self, offer: u32, streams: &RangeInclusive<StreamId>, theirs: Digest) -> Result<Answer, Garbage> {
        let part = self.open.get(&offer).ok_or(Garbage)?.within(streams);
        if part.stream_count() > self.answer_streams {
            let len = part.stream_count().div_ceil(MOST_NAMES).max(self.answer_streams);
            return Ok(Answer::Smaller(Names::of(&Vec::from_iter(part.parts(len)))));
        }
        Ok(match outline(&part, self.answer_streams) {
            outline if digest(&outline) == theirs => Answer::Ends(encode_version(&part, &outline)),
            _ => Answer::Streams(encode_version(&part, &Version::default())),
        })
    }

    pub fn close(&mut self, offer: u32) {
        self.open.remove(&offer);
    }
}

/// The last `room` streams at most: from the first group among them that has changed since it was stable, or else the last.
fn first_spelt_out(cut: &Version, stable: &Version, room: usize) -> Option<StreamId> {
    let earliest = cut.nth_stream(cut.stream_count().saturating_sub(room))?.0;
    let [recent, stable] = [cut, stable].map(|it| it.within(&(earliest..=StreamId(u64::MAX))));
    let changed = recent.differences(&stable).map(|(stream, ..)| stream).next();
    let last = cut.streams().next_back()?;
    Some(changed.map_or(last, |changed| changed.min(last)).first_of_its_group().max(earliest))
}
