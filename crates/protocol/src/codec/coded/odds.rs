//! The odds with which a link codes its changes. They start even, and have a link's whole life to learn in.

use driftline_text::coding::{Coder, FlagModel, NumberModel};

/// The learnt chance that a flag is set, in the upper 24 bits, and how often it was seen, in the lower 8.
#[derive(Clone, Copy)]
pub struct Odds(u32);

impl Default for Odds {
    fn default() -> Odds {
        Odds(1 << 31)
    }
}

impl Odds {
    /// The first flags are averaged, so a new link learns quickly. After this many, older ones fade.
    const MEMORY: usize = 128;
    const WEIGHTS: [u16; Self::MEMORY] = {
        let (mut weights, mut seen) = ([0; Self::MEMORY], 0);
        while seen < Self::MEMORY {
            weights[seen] = ((2 << 16) / (2 * seen + 3)) as u16;
            seen += 1;
        }
        weights
    };
}

impl FlagModel for Odds {
    #[inline(always)]
    fn shares(&self, range: u64) -> (u64, u64) {
        let set = (range >> 16) * u64::from(self.0 >> 16 | 1);
        (set, range - set)
    }

    #[inline(always)]
    fn learn(&mut self, flag: bool) {
        let (chance, seen) = (i64::from(self.0 >> 8), self.0 as usize % Self::MEMORY);
        let target = i64::from(flag) * 0xff_ffff;
        let chance = chance + (((target - chance) * i64::from(Self::WEIGHTS[seen])) >> 16);
        self.0 = (chance as u32) << 8 | (seen + 1).min(Self::MEMORY - 1) as u32;
    }
}

#[derive(Clone, Copy)]
pub struct Table<const N: usize>([Odds; N]);

impl<const N: usize> Default for Table<N> {
    fn default() -> Table<N> {
        Table([Odds::default(); N])
    }
}

impl<const N: usize> Table<N> {
    /// A value below `N`, a power of two, with odds learnt for each.
    #[inline]
    pub fn symbol(&mut self, coder: &mut impl Coder, known: usize) -> usize {
        let descend =
            |node: usize, at: u32| node * 2 + usize::from(coder.flag(&mut self.0[node % N], known >> at & 1 == 1));
        (0..N.ilog2()).rev().fold(1, descend) - N
    }

    /// A value up to `N`, in one decision for each smaller one: put the commonest first.
    #[inline]
    pub fn choice(&mut self, coder: &mut impl Coder, choice: usize) -> usize {
        (0..N).find(|&step| coder.flag(&mut self.0[step], choice == step)).unwrap_or(N)
    }
}

#[derive(Clone, Default)]
pub struct Magnitudes {
    short: Table<16>,
    /// The bit after the highest of 2 or 3. For each greater length: that bit, and the next after a 0 and after a 1.
    of_two_bits: Odds,
    leading: [[Odds; 3]; 13],
    /// Most kinds of number are never so long, and a coder has over a hundred kinds.
    long: Option<Box<Table<64>>>,
}

impl NumberModel for Magnitudes {
    /// Its length in bits and its next two bits are learnt; the rest are taken to be noise.
    fn code(&mut self, coder: &mut impl Coder, number: u64) -> u64 {
        let wanted = (u64::BITS - number.leading_zeros()) as usize;
        let short = self.short.symbol(coder, wanted.min(15));
        let length = if short < 15 {
            short
        } else {
            15 + self.long.get_or_insert_default().symbol(coder, wanted.saturating_sub(15))
        };
        match length.min(64) as u32 {
            length @ (0 | 1) => length.into(),
            2 => 2 + u64::from(coder.flag(&mut self.of_two_bits, number & 1 == 1)),
            length => {
                let noise = length - 3;
                let leading = &mut self.leading[short - 3];
                let first = coder.flag(&mut leading[0], number >> noise & 2 != 0);
                let second = coder.flag(&mut leading[1 + usize::from(first)], number >> noise & 1 != 0);
                let high = 4 + 2 * u64::from(first) + u64::from(second);
                high << noise | coder.bits(number, noise)
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct Offsets {
    below: Odds,
    down: Magnitudes,
    up: Magnitudes,
}

impl Offsets {
    /// A number as its distance from `origin`, either way round.
    pub fn offset(&mut self, coder: &mut impl Coder, origin: u64, number: u64) -> u64 {
        if coder.flag(&mut self.below, number < origin) {
            origin.wrapping_sub(coder.number(&mut self.down, origin.wrapping_sub(number)))
        } else {
            origin.wrapping_add(coder.number(&mut self.up, number.wrapping_sub(origin)))
        }
    }
}
