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

    pub fn take_bits(&mut self, bits: u32) -> Result<u64, Malformed> {
        while self.waiting_bits < bits {
            self.waiting |= u128::from(*self.bytes.split_off_first().ok_or(Malformed)?) << self.waiting_bits;
            self.waiting_bits += 8;
        }
        let value = self.waiting & ((1 << bits) - 1);
        self.waiting >>= bits;
        self.waiting_bits -= bits;
        Ok(value as u64)
    }

    pub fn take_number(&mut self, order: u32) -> Result<u64, Malformed> {
        let mut extra = 0;
        while self.take_bits(1)? == 0 {
            extra += 1;
            require(extra + order <= 64)?;
        }
        let high = (1 << extra | u128::from(self.take_bits(extra)?)) - 1;
        u64::try_from(high << order | u128::from(self.take_bits(order)?)).map_err(|_| Malformed)
    }

    pub fn finish(self) -> Result<(), Malformed> {
        require(self.bytes.is_empty() && self.waiting == 0)
    }
}
