//! What the two ends say to each other.

use driftline_text::{Span, StreamId, Version};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

pub type Digest = [u8; 12];

/// Ranges of streams that follow each other, each by its last stream and the digest of what a version has of it.
#[derive(Serialize, Deserialize)]
pub struct Names {
    first: StreamId,
    pub(super) ranges: Vec<([u8; 8], Digest)>,
}

/// Goes ahead of the message whose cut rests on these streams.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub(super) number: u32,
    pub(super) names: Names,
}

/// All that follows an [`Offer`]. Answers come in the order of their requests.
#[derive(Serialize, Deserialize)]
pub enum Talk {
    /// With the digest of the [`outline`] of what the asker has there.
    Request {
        offer: u32,
        streams: RangeInclusive<StreamId>,
        outline: Digest,
    },
    /// The offer of this number will be asked about no more.
    Done(u32),
    Answer(Answer),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Smaller(Names),
    /// Coded against nothing.
    Streams(Vec<u8>),
    /// Coded against the [`outline`]. Streams that were still being written take two bytes like this, rather than seven.
    Ends(Vec<u8>),
}

impl Names {
    /// `parts` are in order, and none is empty.
    pub(super) fn of(parts: &[Version]) -> Names {
        let last = |part: &Version| part.streams().next_back().expect("no part is empty").0.to_le_bytes();
        let first = parts.first().and_then(|part| part.streams().next()).unwrap_or(StreamId(0));
        Names { first, ranges: parts.iter().map(|part| (last(part), digest(part))).collect() }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (RangeInclusive<StreamId>, Digest)> {
        self.ranges.iter().scan(self.first, |next, &(last, digest)| {
            let last = u64::from_le_bytes(last);
            Some((std::mem::replace(next, StreamId(last.saturating_add(1)))..=StreamId(last), digest))
        })
    }
}

pub(super) fn digest(version: &Version) -> Digest {
    *version.digest().first_chunk().expect("a digest is longer")
}

/// The first id of each of its streams, or nothing if they are more than one answer has.
pub(super) fn outline(version: &Version, most_streams: usize) -> Version {
    let streams = version.streams().take_while(|_| version.stream_count() <= most_streams);
    streams.map(|stream| Span::new(stream, 0..1)).collect()
}
