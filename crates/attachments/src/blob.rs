//! A blob is a run of bytes that never changes, known by its BLAKE3 hash and its size.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The largest attachment.
pub const MAX_BYTES: u64 = 2 << 30;
/// Blobs are verified, sent and mended in ranges of this size.
pub const RANGE_BYTES: u64 = 16 << 10;

/// Stands for a blob in questions to neighbours. Ranges are asked for, and verified, by the whole hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tag([u8; 8]);

impl Tag {
    pub(crate) fn number(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// The reverse of its `Display`.
    pub(crate) fn parse(text: &str) -> Option<Tag> {
        u64::from_str_radix(text, 16).ok().map(|it| Tag(it.to_be_bytes()))
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:x}", u64::from_be_bytes(self.0))
    }
}

/// Names some bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Blob {
    /// First, so that an ordered map of blobs can be searched by it.
    pub(crate) tag: Tag,
    hash: [u8; 32],
    size: u64,
}

impl Blob {
    /// None if no attachment could be that.
    pub fn new(hash: blake3::Hash, size: u64) -> Option<Blob> {
        let start = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        let is_possible = size <= MAX_BYTES && (size > 0 || hash == blake3::hash(&[]));
        is_possible.then(|| Blob { tag: Tag((start ^ size).to_le_bytes()), hash: hash.into(), size })
    }

    /// The reverse of its `Display`.
    pub fn parse(text: &str) -> Option<Blob> {
        let (hash, size) = text.split_once('-')?;
        Blob::new(hash.parse().ok()?, size.parse().ok()?)
    }

    /// Of all its bytes.
    pub fn hash(self) -> blake3::Hash {
        self.hash.into()
    }

    /// In bytes.
    pub fn size(self) -> u64 {
        self.size
    }

    /// How many it has. Only the last may be short.
    pub fn ranges(self) -> u32 {
        self.size.div_ceil(RANGE_BYTES) as u32
    }

    /// Every blob with this tag lies between these.
    pub(crate) fn tagged(tag: Tag) -> std::ops::RangeInclusive<Blob> {
        Blob { tag, hash: [0; 32], size: 0 }..=Blob { tag, hash: [u8::MAX; 32], size: u64::MAX }
    }
}

impl fmt::Display for Blob {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.hash(), self.size)
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:.8}-{}", self.hash().to_hex().as_str(), self.size)
    }
}
