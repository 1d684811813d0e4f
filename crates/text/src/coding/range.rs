//! A range coder: each value narrows a range to its share, and the bytes name a point inside what is left. So a value
//! costs minus the logarithm of its odds, which can be far less than a bit. The odds are each format's own business.

/// A range is widened again whenever it gets narrower than this.
const NARROWEST: u64 = 1 << 32;

/// The writing end of a range coder.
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

    /// How wide the interval is that the next choice divides.
    #[inline(always)]
    pub fn range(&self) -> u64 {
        self.range
    }

    /// Keeps this part of the range, which must not be empty.
    #[inline(always)]
    pub fn keep(&mut self, start: u64, range: u64) {
        self.raise(start);
        self.range = range;
        if range < NARROWEST {
            self.bytes.extend_from_slice(&self.low.to_be_bytes()[..4]);
            self.low <<= 32;
            self.range <<= 32;
        }
    }

    /// The shortest bytes that, followed by zeros, lie inside the range. At least one.
    pub fn finish(mut self) -> Vec<u8> {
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

/// Any bytes read as something, and past their end come zeros: the caller must bound what it asks for.
pub struct Reader<'a> {
    bytes: &'a [u8],
    point: u64,
    range: u64,
}

impl<'a> Reader<'a> {
    /// Any bytes can be read. Garbage gives garbage, and never a panic.
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        let mut reader = Reader { bytes, point: 0, range: u64::MAX };
        reader.refill();
        reader.refill();
        reader
    }

    /// How wide the interval is that the next choice divides.
    #[inline(always)]
    pub fn range(&self) -> u64 {
        self.range
    }

    /// Where in the range the bytes lie. Garbage may lie beyond it.
    #[inline(always)]
    pub fn point(&self) -> u64 {
        self.point
    }

    /// Keeps the part of the range that the writer kept, which starts at or before the point.
    #[inline(always)]
    pub fn keep(&mut self, start: u64, range: u64) {
        self.point -= start;
        self.range = range;
        if range < NARROWEST {
            self.range <<= 32;
            self.refill();
        }
    }

    #[inline(always)]
    fn refill(&mut self) {
        for _ in 0..4 {
            self.point = self.point << 8 | u64::from(self.bytes.split_off_first().copied().unwrap_or(0));
        }
    }
}
