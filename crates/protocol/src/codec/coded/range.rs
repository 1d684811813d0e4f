//! What a link puts through the range coder: binary decisions, with odds that it learns as it goes.

pub use driftline_text::coding::range::{Reader, Writer};

/// Writes or reads decisions. Each call gives back the value: a writer's own argument, or what a reader found, whatever
/// it was passed. So one function describes a format in both directions, and the two cannot drift apart.
pub trait Coder {
    fn flag(&mut self, odds: &mut Odds, flag: bool) -> bool;

    /// Up to 16 bits with even odds.
    fn few_bits(&mut self, value: u64, bits: u32) -> u64;

    fn bits(&mut self, value: u64, bits: u32) -> u64 {
        (0..bits).step_by(16).fold(0, |low, at| low | self.few_bits(value >> at, (bits - at).min(16)) << at)
    }

    /// A value below `N`, a power of two, with odds learnt for each.
    #[inline]
    fn symbol<const N: usize>(&mut self, tree: &mut Table<N>, symbol: usize) -> usize {
        let mut node = 1;
        for at in (0..N.ilog2()).rev() {
            node = node * 2 + usize::from(self.flag(&mut tree.0[node % N], symbol >> at & 1 == 1));
        }
        node - N
    }

    /// A value up to `N`, in one decision for each smaller one: put the commonest first.
    #[inline]
    fn choice<const N: usize>(&mut self, ladder: &mut Table<N>, choice: usize) -> usize {
        (0..N).find(|&step| self.flag(&mut ladder.0[step], choice == step)).unwrap_or(N)
    }

    /// Its length in bits and its next two bits are learnt; the rest are taken to be noise.
    fn number(&mut self, odds: &mut Magnitudes, number: u64) -> u64 {
        let wanted = (u64::BITS - number.leading_zeros()) as usize;
        let short = self.symbol(&mut odds.short, wanted.min(15));
        let length = if short < 15 { short } else { 15 + self.symbol(&mut odds.long, wanted.saturating_sub(15)) };
        let leading = &mut odds.leading[short];
        match length.min(64) as u32 {
            length @ (0 | 1) => length.into(),
            2 => 2 + u64::from(self.flag(&mut leading.0[0], number & 1 == 1)),
            length => {
                let noise = length - 3;
                let high = 4 + self.symbol(leading, (number >> noise) as usize & 3) as u64;
                high << noise | self.bits(number, noise)
            }
        }
    }

    /// A number as its distance from `origin`, either way round.
    fn offset(&mut self, odds: &mut Offsets, origin: u64, number: u64) -> u64 {
        if self.flag(&mut odds.below, number < origin) {
            origin.wrapping_sub(self.number(&mut odds.down, origin.wrapping_sub(number)))
        } else {
            origin.wrapping_add(self.number(&mut odds.up, number.wrapping_sub(origin)))
        }
    }
}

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

    /// The part of `range` that stands for a set flag: never none of it, and never all.
    #[inline(always)]
    fn share(self, range: u64) -> u64 {
        (range >> 16) * u64::from(self.0 >> 16 | 1)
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

#[derive(Default)]
pub struct Magnitudes {
    short: Table<16>,
    leading: [Table<4>; 16],
    long: Table<64>,
}

#[derive(Default)]
pub struct Offsets {
    below: Odds,
    down: Magnitudes,
    up: Magnitudes,
}

impl Coder for Writer {
    #[inline(always)]
    fn flag(&mut self, odds: &mut Odds, flag: bool) -> bool {
        let share = odds.share(self.range());
        let (start, range) = std::hint::select_unpredictable(flag, (0, share), (share, self.range() - share));
        self.keep(start, range);
        odds.learn(flag);
        flag
    }

    #[inline]
    fn few_bits(&mut self, value: u64, bits: u32) -> u64 {
        let (value, share) = (value & ((1 << bits) - 1), self.range() >> bits);
        self.keep(value * share, share);
        value
    }
}

impl Coder for Reader<'_> {
    #[inline(always)]
    fn flag(&mut self, odds: &mut Odds, _: bool) -> bool {
        let share = odds.share(self.range());
        let flag = self.point() < share;
        let (start, range) = std::hint::select_unpredictable(flag, (0, share), (share, self.range() - share));
        self.keep(start, range);
        odds.learn(flag);
        flag
    }

    #[inline]
    fn few_bits(&mut self, _: u64, bits: u32) -> u64 {
        let share = self.range() >> bits;
        let value = (self.point() / share).min((1 << bits) - 1);
        self.keep(value * share, share);
        value
    }
}
