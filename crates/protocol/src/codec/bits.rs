//! Numbers in single bits, as exponential Golomb codes.

use super::{Malformed, require};

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    waiting: u128,
    waiting_bits: u32,
}

impl BitWriter {
    pub fn put_bits(&mut self, value: u64, bits: u32) {
        self.waiting |= (u128::from(value) & ((1 << bits) - 1)) << self.waiting_bits;
        self.waiting_bits += bits;
        if self.waiting_bits >= 64 {
            self.bytes.extend_from_slice(&(self.waiting as u64).to_le_bytes());
            self.waiting >>= 64;
            self.waiting_bits -= 64;
        }
    }

    /// Cheapest for numbers near 2 to the `order`.
    pub fn put_number(&mut self, number: u64, order: u32) {
        let extra = extra_bits(number, order);
        self.put_bits(0, extra);
        self.put_bits(1, 1);
        self.put_bits((number >> order).wrapping_add(1), extra);
        self.put_bits(number, order);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend_from_slice(&self.waiting.to_le_bytes()[..self.waiting_bits.div_ceil(8) as usize]);
        self.bytes
    }
}

/// The bits that `put_number` takes.
pub fn number_bits(number: u64, order: u32) -> u64 {
    (2 * extra_bits(number, order) + 1 + order).into()
}

fn extra_bits(number: u64, order: u32) -> u32 {
    (u128::from(number >> order) + 1).ilog2()
}

pub struct BitReader<'a> {
    bytes: &'a [u8],
    waiting: u128,
    waiting_bits: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> BitReader<'a> {
        BitReader { bytes, waiting: 0, waiting_bits: 0 }
    }

    /// At most 64.
    #[inline]
    pub fn take_bits(&mut self, bits: u32) -> Result<u64, Malformed> {
        self.refill();
        require(bits <= self.waiting_bits)?;
        let value = self.waiting & ((1 << bits) - 1);
        self.waiting >>= bits;
        self.waiting_bits -= bits;
        Ok(value as u64)
    }

    pub fn take_number(&mut self, order: u32) -> Result<u64, Malformed> {
        self.refill();
        let extra = self.waiting.trailing_zeros();
        require(extra + order <= 64)?;
        self.waiting >>= extra + 1;
        self.waiting_bits -= extra + 1;
        let high = (1 << extra | u128::from(self.take_bits(extra)?)) - 1;
        u64::try_from(high << order | u128::from(self.take_bits(order)?)).map_err(|_| Malformed)
    }

    pub fn finish(self) -> Result<(), Malformed> {
        require(self.bytes.is_empty() && self.waiting_bits < 8 && self.waiting == 0)
    }

    /// Afterwards more than 64 bits are waiting, or else all that are left.
    #[inline]
    fn refill(&mut self) {
        while self.waiting_bits <= 64 && !self.bytes.is_empty() {
            let (word, len) = match self.bytes.first_chunk() {
                Some(word) => (u64::from_le_bytes(*word), 8),
                None => (self.bytes[0].into(), 1),
            };
            self.waiting |= u128::from(word) << self.waiting_bits;
            self.waiting_bits += 8 * len as u32;
            self.bytes = &self.bytes[len..];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn numbers_of_any_size_come_back_and_a_byte_more_or_less_is_refused() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for count in (1..8).cycle().take(20_000) {
            let draw = |_| {
                let number =
                    if rng.random_bool(0.1) { u64::MAX } else { rng.random::<u64>() >> rng.random_range(0..64) };
                (number, if rng.random() { 0 } else { rng.random_range(0..32) })
            };
            let (numbers, mut out) = (Vec::from_iter((0..count).map(draw)), BitWriter::default());
            numbers.iter().for_each(|&(number, order)| out.put_number(number, order));
            let read = |bytes: &[u8]| {
                let mut bits = BitReader::new(bytes);
                for &(number, order) in &numbers {
                    assert_eq!(bits.take_number(order)?, number);
                }
                bits.finish()
            };
            let bytes = out.finish();
            assert!(read(&bytes).is_ok());
            assert!(read(&bytes[..bytes.len() - 1]).is_err() && read(&[&bytes[..], &[0]].concat()).is_err());
        }
        assert!(BitReader::new(&[&[0; 9][..], &[0xff; 20]].concat()).take_number(0).is_err());
    }
}
