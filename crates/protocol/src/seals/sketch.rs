//! A set of ids in one cache line, so that a change need not be held against each run of each pending seal.

use driftline_text::Span;

const WORDS: usize = 8;
const BITS: u64 = 64 * WORDS as u64;
/// A burst of typing lies in one block of counters, or two.
const BLOCK: u64 = 128;

/// A bit for each block of counters that it has some of. Many blocks share each bit.
pub struct Sketch([u64; WORDS]);

impl Sketch {
    pub const ALL: Sketch = Sketch([u64::MAX; WORDS]);

    /// Of no ids it is [`Sketch::ALL`], since a seal that names nothing is about the whole text.
    pub fn of(ids: impl Iterator<Item = Span>) -> Sketch {
        let mut words = [0; WORDS];
        for ids in ids {
            let blocks = ids.start.counter / BLOCK..ids.end().counter.div_ceil(BLOCK);
            let bits = blocks.take(BITS as usize).map(|block| block.wrapping_add(ids.start.stream.0) % BITS);
            bits.for_each(|bit| words[bit as usize / 64] |= 1 << (bit % 64));
        }
        if words == [0; WORDS] { Sketch::ALL } else { Sketch(words) }
    }

    /// False only if the two have no id in common.
    #[inline]
    pub fn may_meet(&self, other: &Sketch) -> bool {
        std::iter::zip(self.0, other.0).fold(0, |common, (ours, theirs)| common | ours & theirs) != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::{StreamId, Version};
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn it_never_misses_a_common_id_and_rules_most_others_out() {
        let (rng, mut met, mut false_hits) = (&mut SmallRng::seed_from_u64(1), 0, 0);
        for _ in 0..5000 {
            let mut span = |_| {
                let start = rng.random_range(0..100_000);
                Span::new(StreamId(rng.random_range(0..2)), start..start + rng.random_range(1..300))
            };
            let [a, b] = [(); 2].map(|()| Version::from_iter((0..4).map(&mut span)));
            let may_meet = Sketch::of(a.spans()).may_meet(&Sketch::of(b.spans()));
            assert!(may_meet || !a.overlaps(&b));
            *if a.overlaps(&b) { &mut met } else { &mut false_hits } += usize::from(may_meet);
        }
        assert!(met > 50 && false_hits < 1000, "{met}, {false_hits}");
    }
}
