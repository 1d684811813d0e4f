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

/// As `binary_search`. Streams are spread about evenly, so a guess by proportion saves most of the cache misses.
#[inline]
pub fn search(entries: &[Entry], key: u64) -> Result<usize, usize> {
    const NEAR: usize = 4;
    if let [first, .., last] = entries
        && entries.len() > 4 * NEAR
    {
        let share = key.saturating_sub(first.key()) as f64 / (last.key() - first.key()) as f64;
        let start = ((share * entries.len() as f64) as usize).clamp(NEAR, entries.len() - NEAR) - NEAR;
        let near = &entries[start..start + 2 * NEAR];
        if (near[0].key()..=near[2 * NEAR - 1].key()).contains(&key) {
            let at = start + near.iter().filter(|other| other.key() < key).count();
            return if entries[at].key() == key { Ok(at) } else { Err(at) };
        }
    }
    entries.binary_search_by_key(&key, |entry| entry.key())
}
