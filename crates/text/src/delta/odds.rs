//! The odds with which a delta is coded. Most deltas are short, so each starts from a guess, and learns from there.

use crate::bytes::{unzigzag, zigzag};
use crate::coding::{Coder, FlagModel, MAX_TOTAL, NumberModel};

/// How likely a flag is to be true.
#[derive(Clone, Copy)]
pub struct Odds {
    of_true: u16,
    /// How many flags that rests on. It stops at 255, so that later ones still count.
    seen: u8,
}

impl Odds {
    pub const EVEN: Odds = Odds { of_true: (MAX_TOTAL / 2) as u16, seen: 1 };

    /// A first guess, which a few flags can overturn.
    pub const fn percent(percent: u32) -> Odds {
        Odds { of_true: (percent * MAX_TOTAL / 100) as u16, seen: 4 }
    }
}

impl FlagModel for Odds {
    #[inline]
    fn shares(&self, range: u64) -> (u64, u64) {
        let (slice, width) = (range / u64::from(MAX_TOTAL), u64::from(self.of_true));
        (slice * width, slice * (u64::from(MAX_TOTAL) - width))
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

    /// A number that is probably close to `guess`.
    pub fn near(&mut self, coder: &mut impl Coder, guess: u64, value: u64) -> u64 {
        unzigzag(self.code(coder, zigzag(value, guess)), guess)
    }
}

impl NumberModel for NumberOdds {
    /// As its length in bits, the bit below its highest, and then the rest.
    fn code(&mut self, coder: &mut impl Coder, value: u64) -> u64 {
        let (length, mut bits) = (64 - value.leading_zeros() as usize, 0);
        while bits < 64 && coder.flag(&mut self.longer[bits.min(LENGTHS - 1)], length > bits) {
            bits += 1;
        }
        let Some(low_bits) = bits.checked_sub(2) else { return bits as u64 };
        let second = coder.flag(&mut self.second[low_bits.min(3)], value >> low_bits & 1 == 1);
        (2 + u64::from(second)) << low_bits | coder.uniform(1 << low_bits, value & ((1 << low_bits) - 1))
    }
}

/// Numbers below this have odds of their own in [`SmallOdds`].
const SMALL: u64 = 64;

/// For numbers that are mostly small, and of which some are far likelier than their neighbours.
#[derive(Clone, Copy)]
pub struct SmallOdds {
    longer: [Odds; SMALL.ilog2() as usize + 1],
    /// For each length, a binary tree over the bits below the highest.
    bits: [Odds; SMALL as usize],
    large: NumberOdds,
}

impl SmallOdds {
    pub fn new() -> SmallOdds {
        SmallOdds { longer: [Odds::EVEN; _], bits: [Odds::EVEN; _], large: NumberOdds::about(6) }
    }
}

impl NumberModel for SmallOdds {
    fn code(&mut self, coder: &mut impl Coder, value: u64) -> u64 {
        let mut lengths = self.longer.iter_mut().zip(0..);
        let Some(length) = lengths.position(|(longer, bits)| !coder.flag(longer, value >> bits > 0)) else {
            return self.large.code(coder, value.wrapping_sub(SMALL)).wrapping_add(SMALL);
        };
        let Some(low_bits) = length.checked_sub(1) else { return 0 };
        let tree = &mut self.bits[1 << low_bits..];
        (0..low_bits)
            .rev()
            .fold(1, |high, bit| 2 * high + u64::from(coder.flag(&mut tree[high as usize], value >> bit & 1 == 1)))
    }
}
