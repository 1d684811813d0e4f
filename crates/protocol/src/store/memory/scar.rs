//! Damage that a log has and its copy has not, or the other way round.

use std::ops::Range;

pub const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub struct Scar {
    pub is_in_copy: bool,
    pub bytes: Range<usize>,
    /// Which bit of each. With none, they read as zeros.
    pub flipped: Option<u8>,
}

impl Scar {
    pub fn spoil(&self, file: &mut [u8]) {
        for byte in file.iter_mut().take(self.bytes.end).skip(self.bytes.start) {
            *byte = self.flipped.map_or(0, |bit| *byte ^ 1 << bit);
        }
    }

    /// What is left of it in a file that is cut to this length.
    pub fn before(self, len: usize) -> Option<Scar> {
        (self.bytes.start < len).then(|| Scar { bytes: self.bytes.start..self.bytes.end.min(len), ..self })
    }
}
