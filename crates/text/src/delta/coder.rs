//! What a delta puts through the range coder, with odds that it learns as it goes.
//!
//! Writing and reading share one trait, so that a format is spelled out once. Each call is given the true value, which
//! the reader does not know and ignores, and returns the true value.

use crate::bytes::{unzigzag, zigzag};
pub use crate::coding::range::{Reader, Writer};

const ODDS_BITS: u32 = 16;
/// The widest choice that one step can code.
pub const MAX_TOTAL: u32 = 1 << ODDS_BITS;

pub trait Coder {
    const READS: bool;

    /// Which of `total` equal slices the next value lies in. A writer answers zero. [`Coder::narrow`] must follow.
    fn peek(&mut self, total: u32) -> u32;

    /// Codes that the value owns `width` slices from `start` on, out of `total`.
    fn narrow(&mut self, start: u32, width: u32, total: u32);

    /// Whether the next value lies in the first `width` slices out of [`MAX_TOTAL`].
    fn lies_below(&mut self, width: u32, truth: bool) -> bool;

    #[inline]
    fn flag(&mut self, odds: &mut Odds, value: bool) -> bool {
        let width = u32::from(odds.of_true);
        let value = self.lies_below(width, value);
        self.narrow(if value { 0 } else { width }, if value { width } else { MAX_TOTAL - width }, MAX_TOTAL);
        odds.learn(value);
        value
    }

    /// A value below `limit`, all of which are about equally likely.
    fn uniform(&mut self, limit: u64, value: u64) -> u64 {
        if limit > MAX_TOTAL.into() {
            let high = self.uniform(limit.div_ceil(256), value / 256);
            return high * 256 + self.uniform((limit - high * 256).min(256), value % 256);
        }
        let total = limit.max(1) as u32;
        let value = if Self::READS { self.peek(total) } else { value as u32 };
        self.narrow(value, 1, total);
        value.into()
    }

    /// A number, as its length in bits, the bit below its highest, and then the rest.
    fn number(&mut self, odds: &mut NumberOdds, value: u64) -> u64 {
        let (length, mut bits) = (64 - value.leading_zeros() as usize, 0);
        while bits < 64 && self.flag(&mut odds.longer[bits.min(LENGTHS - 1)], length > bits) {
            bits += 1;
        }
        let Some(low_bits) = bits.checked_sub(2) else { return bits as u64 };
        let second = self.flag(&mut odds.second[low_bits.min(3)], value >> low_bits & 1 == 1);
        (2 + u64::from(second)) << low_bits | self.uniform(1 << low_bits, value & ((1 << low_bits) - 1))
    }

    /// A number that is probably close to `guess`.
    fn near(&mut self, odds: &mut NumberOdds, guess: u64, value: u64) -> u64 {
        unzigzag(self.number(odds, zigzag(value, guess)), guess)
    }
}

/// How likely a flag is to be true.
#[derive(Clone, Copy)]
pub struct Odds {
    of_true: u16,
    /// How many flags that rests on. It stops at 255, so that later ones still count.
    seen: u8,
}

impl Odds {
    pub const EVEN: Odds = Odds { of_true: 1 << (ODDS_BITS - 1), seen: 1 };

    /// A first guess, which a few flags can overturn.
    pub const fn percent(percent: u32) -> Odds {
        Odds { of_true: (percent * MAX_TOTAL / 100) as u16, seen: 4 }
    }

    #[inline]
    fn learn(&mut self, value: bool) {
        const STEPS: [i32; 256] = {
            let (mut steps, mut seen) = ([0; 256], 1);
            while seen < 256 {
                steps[seen] = (1 << 15) / (seen as i32 + 1);
                seen += 1;
            }
            steps
        };
        let (now, goal) = (i32::from(self.of_true), if value { MAX_TOTAL as i32 - 32 } else { 32 });
        self.of_true = (now + (((goal - now) * STEPS[usize::from(self.seen)]) >> 15)) as u16;
        self.seen = self.seen.saturating_add(1);
    }
}

const LENGTHS: usize = 24;

#[derive(Clone, Copy)]
pub struct NumberOdds {
    longer: [Odds; LENGTHS],
    second: [Odds; 4],
}

impl NumberOdds {
    /// For numbers that are expected to be about `bits` long.
    pub fn about(bits: u32) -> NumberOdds {
        let longer = |length: usize| match length as i64 - i64::from(bits) {
            ..-3 => 95,
            -3 => 90,
            -2 => 82,
            -1 => 67,
            _ => 35,
        };
        NumberOdds {
            longer: std::array::from_fn(|length| Odds::percent(longer(length))),
            second: [Odds::percent(42); 4],
        }
    }
}

impl Coder for Writer {
    const READS: bool = false;

    fn peek(&mut self, _: u32) -> u32 {
        0
    }

    #[inline]
    fn narrow(&mut self, start: u32, width: u32, total: u32) {
        let slice = self.range() / u64::from(total);
        self.keep(slice * u64::from(start), slice * u64::from(width));
    }

    #[inline]
    fn lies_below(&mut self, _: u32, truth: bool) -> bool {
        truth
    }
}

impl Coder for Reader<'_> {
    const READS: bool = true;

    #[inline]
    fn peek(&mut self, total: u32) -> u32 {
        (self.point() / (self.range() / u64::from(total))).min(u64::from(total - 1)) as u32
    }

    #[inline]
    fn narrow(&mut self, start: u32, width: u32, total: u32) {
        let slice = self.range() / u64::from(total);
        self.keep(slice * u64::from(start), slice * u64::from(width));
    }

    #[inline]
    fn lies_below(&mut self, width: u32, _: bool) -> bool {
        self.point() < (self.range() >> ODDS_BITS) * u64::from(width)
    }
}
