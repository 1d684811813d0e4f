//! One stream of a group, in ten bytes.

use crate::StreamId;
use crate::id::GROUP_SHIFT;

/// An entry's value from here up is a place among its group's irregular streams.
pub const IRREGULAR: u32 = 1 << 31;

/// The low 48 bits of a stream's id, and where its counters end.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, packed(2))]
pub struct Entry {
    low: u32,
    high: u16,
    pub value: u32,
}

impl Entry {
    pub const BYTES: usize = 10;

    #[inline]
    pub fn new(key: u64, value: u32) -> Entry {
        Entry { low: key as u32, high: (key >> u32::BITS) as u16, value }
    }

    #[inline]
    pub fn key(self) -> u64 {
        u64::from(self.high) << u32::BITS | u64::from(self.low)
    }

    #[inline]
    pub fn stream(self, group: u16) -> StreamId {
        StreamId(u64::from(group) << GROUP_SHIFT | self.key())
    }

    #[inline]
    pub fn place(self) -> Option<usize> {
        self.value.checked_sub(IRREGULAR).map(|place| place as usize)
    }

    pub fn to_bytes(self) -> [u8; Entry::BYTES] {
        let ([a, b, c, d], [e, f], [g, h, i, j]) =
            (self.low.to_le_bytes(), self.high.to_le_bytes(), self.value.to_le_bytes());
        [a, b, c, d, e, f, g, h, i, j]
    }

    pub fn from_bytes([a, b, c, d, e, f, g, h, i, j]: [u8; Entry::BYTES]) -> Entry {
        Entry {
            low: u32::from_le_bytes([a, b, c, d]),
            high: u16::from_le_bytes([e, f]),
            value: u32::from_le_bytes([g, h, i, j]),
        }
    }
}

#[inline]
pub fn key_of(stream: StreamId) -> u64 {
    stream.0 & ((1 << GROUP_SHIFT) - 1)
}

/// As `binary_search`. Streams are spread about evenly, so a guess by proportion saves most of the cache misses. Among a
/// thousand, the first guess is some twenty places off, and so a second goes on from there.
#[inline]
pub fn search(entries: &[Entry], key: u64) -> Result<usize, usize> {
    const NEAR: usize = 8;
    let (mut start, mut near) = (0, entries);
    if let [first, .., last] = entries
        && entries.len() > 4 * NEAR
    {
        // Keys have 48 bits, and signed numbers are quicker to convert.
        let distance = |from: &Entry, to: u64| (to as i64 - from.key() as i64) as f64;
        let density = entries.len() as f64 / distance(first, last.key());
        let guess_from = |at: usize| {
            let step = (distance(&entries[at], key) * density) as isize;
            at.saturating_add_signed(step).clamp(NEAR, entries.len() - NEAR)
        };
        let guess = guess_from(guess_from(0));
        if (entries[guess - NEAR].key()..=entries[guess + NEAR - 1].key()).contains(&key) {
            (start, near) = (guess - NEAR, &entries[guess - NEAR..guess + NEAR]);
        }
    }
    near.binary_search_by_key(&key, |entry| entry.key()).map(|at| start + at).map_err(|at| start + at)
}
