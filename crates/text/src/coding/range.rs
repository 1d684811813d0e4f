//! A range coder: each value narrows a range to its share, and the bytes name a point inside what is left. So a value
//! costs minus the logarithm of its odds, which can be far less than a bit.

use super::Coder;
use crate::work::Step;

/// A range is widened again whenever it gets narrower than this.
const NARROWEST: u64 = 1 << 32;

/// The writing end of a range coder.
#[derive(Clone)]
pub struct Writer {
    bytes: Vec<u8>,
    low: u64,
    range: u64,
}

impl Default for Writer {
    fn default() -> Writer {
        Writer { bytes: Vec::new(), low: 0, range: u64::MAX }
    }
}

impl Writer {
    /// About how long the bytes would be if it finished now.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + 4
    }

    /// The shortest bytes that, followed by zeros, lie inside the range. At least one.
    pub fn finish(mut self) -> Vec<u8> {
        Step::CodedByte.charge(self.bytes.len());
        let unneeded = self.range.ilog2() / 8;
        self.raise((1 << (8 * unneeded)) - 1);
        self.bytes.extend_from_slice(&self.low.to_be_bytes()[..8 - unneeded as usize]);
        self.bytes
    }

    /// Bytes that read the same whatever follows them.
    pub fn finish_open(mut self) -> Vec<u8> {
        self.range /= 2;
        self.finish()
    }

    #[inline(always)]
    fn raise(&mut self, by: u64) {
        let mut carry;
        (self.low, carry) = self.low.overflowing_add(by);
        let mut written = self.bytes.iter_mut().rev();
        while carry && let Some(byte) = written.next() {
            (*byte, carry) = byte.overflowing_add(1);
        }
    }
}

impl Coder for Writer {
    const READS: bool = false;

    #[inline(always)]
    fn range(&self) -> u64 {
        self.range
    }

    #[inline(always)]
    fn point(&self) -> u64 {
        0
    }

    #[inline(always)]
    fn keep(&mut self, start: u64, range: u64) {
        self.raise(start);
        self.range = range;
        if range < NARROWEST {
            self.bytes.extend_from_slice(&self.low.to_be_bytes()[..4]);
            self.low <<= 32;
            self.range <<= 32;
        }
    }
}

/// Any bytes read as something, and past their end come zeros: the caller must bound what it asks for.
pub struct Reader<'a> {
    bytes: &'a [u8],
    point: u64,
    range: u64,
}

impl<'a> Reader<'a> {
    /// Any bytes can be read. Garbage gives garbage, and never a panic.
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Step::CodedByte.charge(bytes.len());
        let mut reader = Reader { bytes, point: 0, range: u64::MAX };
        reader.refill();
        reader.refill();
        reader
    }

    #[inline(always)]
    fn refill(&mut self) {
        for _ in 0..4 {
            self.point = self.point << 8 | u64::from(self.bytes.split_off_first().copied().unwrap_or(0));
        }
    }
}

impl Coder for Reader<'_> {
    const READS: bool = true;

    #[inline(always)]
    fn range(&self) -> u64 {
        self.range
    }

    #[inline(always)]
    fn point(&self) -> u64 {
        self.point
    }

    #[inline(always)]
    fn keep(&mut self, start: u64, range: u64) {
        self.point -= start;
        self.range = range;
        if range < NARROWEST {
            self.range <<= 32;
            self.refill();
        }
    }
}
