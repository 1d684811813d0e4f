//! One way to spell a format, for both writing and reading.
//!
//! Each call is given the true value, which a reader does not know and ignores, and returns the true value. So one
//! function describes a format in both directions, and the two cannot drift apart. How likely each value is, and how
//! that is learnt, is the format's own business: it brings its own [`FlagModel`] and [`NumberModel`].

/// The widest choice that one step can code.
pub const MAX_TOTAL: u32 = 1 << 16;

/// Learns how likely a flag is to be set.
pub trait FlagModel {
    /// The parts of `range` that stand for a set flag, and then for a clear one. Neither may be empty.
    fn shares(&self, range: u64) -> (u64, u64);

    /// Is told each flag that was coded.
    fn learn(&mut self, flag: bool);
}

/// Learns how large some kind of number tends to be.
pub trait NumberModel {
    /// Spells the number in flags and bits.
    fn code(&mut self, coder: &mut impl Coder, number: u64) -> u64;
}

/// A [`Writer`](super::Writer) or a [`Reader`](super::Reader).
pub trait Coder: Sized {
    /// Whether the values that it is given mean nothing.
    const READS: bool;

    /// What is left to share out.
    fn range(&self) -> u64;

    /// Where in the range a reader's bytes lie. Garbage may lie beyond it. A writer answers zero.
    fn point(&self) -> u64;

    /// Keeps this part of the range. It must not be empty, and a reader's must start at or before its point.
    fn keep(&mut self, start: u64, range: u64);

    /// Which of `total` equal slices a reader's next value lies in. [`Coder::narrow`] must follow.
    #[inline]
    fn peek(&mut self, total: u32) -> u32 {
        if Self::READS {
            (self.point() / (self.range() / u64::from(total))).min(u64::from(total - 1)) as u32
        } else {
            0
        }
    }

    /// Codes that the value owns `width` slices from `start` on, out of `total`.
    #[inline]
    fn narrow(&mut self, start: u32, width: u32, total: u32) {
        let slice = self.range() / u64::from(total);
        self.keep(slice * u64::from(start), slice * u64::from(width));
    }

    /// A flag, at the odds that `model` has learnt.
    #[inline(always)]
    fn flag(&mut self, model: &mut impl FlagModel, flag: bool) -> bool {
        let (set, clear) = model.shares(self.range());
        let flag = if Self::READS { self.point() < set } else { flag };
        let (start, range) = std::hint::select_unpredictable(flag, (0, set), (set, clear));
        self.keep(start, range);
        model.learn(flag);
        flag
    }

    /// A number, at the odds that `model` has learnt.
    #[inline]
    fn number(&mut self, model: &mut impl NumberModel, number: u64) -> u64 {
        model.code(self, number)
    }

    /// A value below `limit`, all of which are about equally likely.
    fn uniform(&mut self, limit: u64, value: u64) -> u64 {
        if limit > MAX_TOTAL.into() {
            let high = self.uniform(limit.div_ceil(256), value / 256);
            return high * 256 + self.uniform((limit - high * 256).min(256), value % 256);
        }
        one_of(self, limit.max(1) as u32, value as u32).into()
    }

    /// The lowest `bits` of `value`, at even odds.
    #[inline]
    fn bits(&mut self, value: u64, bits: u32) -> u64 {
        (0..bits).step_by(16).fold(0, |low, at| {
            let total = 1 << (bits - at).min(16);
            low | u64::from(one_of(self, total, (value >> at) as u32 % total)) << at
        })
    }
}

#[inline(always)]
fn one_of<C: Coder>(coder: &mut C, total: u32, value: u32) -> u32 {
    let value = if C::READS { coder.peek(total) } else { value };
    coder.narrow(value, 1, total);
    value
}
