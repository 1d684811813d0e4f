//! Guesses each byte of a text from the bytes before it. It knows no language, only the text that it has seen.
//!
//! Six experts each say what followed the last 0, 1, 2, 3, 4 or 6 bytes before. Their answers are averaged, with
//! weights that are learned for each situation. The first two keep counts. The others look back along a chain of the
//! places where the last two bytes occurred, which makes learning a document cost two stores a byte.
//!
//! Both sides must get the same odds. They do: the only floating-point operations are the four that IEEE 754 fixes.

use crate::coding::{Coder, MAX_TOTAL};

const EXPERTS: usize = 6;
/// For each number of matching bytes, the last expert that hears of it.
const LAST_EXPERT: [usize; 9] = [0, 1, 2, 3, 4, 4, 5, 5, 5];
const MAX_CANDIDATES: usize = 48;
const HASH_BITS: u32 = 12;
/// The history starts with this many zeros, so that every place has a whole word before it.
const LEAD: usize = 8;

pub struct Predictor {
    history: Vec<u8>,
    /// The bytes seen so far, and for each byte its rank among them plus one.
    alphabet: Vec<u8>,
    ranks: [u16; 256],
    /// How often each rank occurred: at all, and after each rank. The last element is the total.
    counts: [f32; 257],
    counts_after: Vec<[f32; 257]>,
    /// The latest place for each pair of bytes, and for each place the one before.
    latest: Vec<u32>,
    earlier: Vec<u32>,
    /// By the last expert with an opinion, and by how much it has seen.
    weights: [[[f32; EXPERTS]; 4]; EXPERTS],
}

impl Predictor {
    pub fn new(known: &[u8], expected: usize) -> Predictor {
        let first_weights = |top: usize, seen: usize| {
            let trust = [0.0, 0.0, 0.5, 2.0, 6.0, 10.0][top] * (1 + seen) as f32;
            std::array::from_fn(|expert| if expert > top { 0.0 } else { 1.0 + if expert == top { trust } else { 0.0 } })
        };
        let mut predictor = Predictor {
            history: Vec::with_capacity(LEAD + known.len() + expected),
            alphabet: vec![0],
            ranks: std::array::from_fn(|byte| (byte == 0).into()),
            counts: [0.0; 257],
            counts_after: vec![[0.0; 257]],
            latest: vec![0; 1 << HASH_BITS],
            earlier: Vec::with_capacity(LEAD + known.len() + expected),
            weights: std::array::from_fn(|top| std::array::from_fn(|seen| first_weights(top, seen))),
        };
        predictor.history.resize(LEAD, 0);
        predictor.earlier.resize(LEAD, 0);
        known.iter().for_each(|&byte| predictor.learn(byte));
        predictor
    }

    pub fn code<C: Coder>(&mut self, coder: &mut C, byte: u8) -> u8 {
        let (candidates, heard) = self.candidates();
        let after = &self.counts_after[self.rank(self.history[self.history.len() - 1])];
        let totals: [f32; EXPERTS] = std::array::from_fn(|expert| match expert {
            0 => self.counts[256],
            1 => after[256],
            _ => heard[expert],
        });
        let top = totals.iter().rposition(|&total| total > 0.0).unwrap_or(0);
        let weights = &mut self.weights[top][[2.0, 4.0, 10.0].partition_point(|&step| step <= totals[top])];
        // What one occurrence is worth to each expert. A byte that has never occurred gets what is left.
        let size = self.alphabet.len();
        let scale =
            (MAX_TOTAL - 512) as f32 * totals[0] / (totals[0] + size as f32 / 4.0) / weights.iter().sum::<f32>();
        let worth: [f32; EXPERTS] = std::array::from_fn(|expert| weights[expert] * scale / totals[expert].max(1.0));

        let mut shares = [0.0; 256];
        let shares = &mut shares[..size];
        for (share, (count, after)) in shares.iter_mut().zip(self.counts.iter().zip(after)) {
            *share = 1.0 + count * worth[0] + after * worth[1];
        }
        let mut worth_to = [0.0; EXPERTS];
        (2..EXPERTS).for_each(|expert| worth_to[expert] = worth_to[expert - 1] + worth[expert]);
        candidates.iter().for_each(|&(rank, last)| shares[usize::from(rank)] += worth_to[usize::from(last)]);

        let (point, wanted) = (coder.peek(MAX_TOTAL), usize::from(self.ranks[usize::from(byte)]).wrapping_sub(1));
        let (mut start, mut rank) = (0, 0);
        while rank < size && if C::READS { start + shares[rank] as u32 <= point } else { rank != wanted } {
            (start, rank) = (start + shares[rank] as u32, rank + 1);
        }
        let byte = if let Some(&share) = shares.get(rank) {
            coder.narrow(start, share as u32, MAX_TOTAL);
            let mut votes = [self.counts[rank], after[rank], 0.0, 0.0, 0.0, 0.0];
            for &(_, last) in candidates.iter().filter(|&&(other, _)| usize::from(other) == rank) {
                votes[2..=usize::from(last)].iter_mut().for_each(|vote| *vote += 1.0);
            }
            // Each expert gains by its part in the right answer.
            for expert in 0..=top {
                weights[expert] = weights[expert] * 0.995 + 0.001 + votes[expert] * worth[expert] / share;
            }
            self.alphabet[rank]
        } else {
            coder.narrow(start, MAX_TOTAL - start, MAX_TOTAL);
            coder.uniform(256, byte.into()) as u8
        };
        self.learn(byte);
        byte
    }

    /// What followed the last two bytes lately, each with the last expert that hears of it, and how many each hears.
    fn candidates(&self) -> (smallvec::SmallVec<[(u8, u8); MAX_CANDIDATES]>, [f32; EXPERTS]) {
        let (context, mut candidates, mut heard) =
            (self.context(self.history.len()), smallvec::SmallVec::new(), [0u8; EXPERTS]);
        let mut place = self.latest[hash(context)] as usize;
        for _ in 0..MAX_CANDIDATES {
            if place == 0 {
                break;
            }
            let last = LAST_EXPERT[(self.context(place) ^ context).leading_zeros() as usize / 8];
            if last >= 2 {
                candidates.push((self.rank(self.history[place]) as u8, last as u8));
                heard[last] += 1;
            }
            place = self.earlier[place] as usize;
        }
        (2..EXPERTS - 1).rev().for_each(|expert| heard[expert] += heard[expert + 1]);
        (candidates, heard.map(f32::from))
    }

    #[inline]
    fn learn(&mut self, byte: u8) {
        if self.ranks[usize::from(byte)] == 0 {
            self.alphabet.push(byte);
            self.ranks[usize::from(byte)] = self.alphabet.len() as u16;
            self.counts_after.push([0.0; 257]);
        }
        let (place, rank) = (self.history.len(), self.rank(byte));
        let (previous, pair) = (
            self.rank(self.history[place - 1]),
            hash(u64::from(self.history[place - 1]) << 56 | u64::from(self.history[place - 2]) << 48),
        );
        for counts in [&mut self.counts, &mut self.counts_after[previous]] {
            counts[rank] += 1.0;
            counts[256] += 1.0;
        }
        self.earlier.push(std::mem::replace(&mut self.latest[pair], place as u32));
        self.history.push(byte);
    }

    #[inline]
    fn rank(&self, byte: u8) -> usize {
        usize::from(self.ranks[usize::from(byte)]) - 1
    }

    /// The eight bytes before `place`, the nearest in the highest bits.
    #[inline]
    fn context(&self, place: usize) -> u64 {
        u64::from_le_bytes(*self.history[..place].last_chunk().expect("the lead comes first"))
    }
}

#[inline]
fn hash(context: u64) -> usize {
    (((context >> 48) as u32).wrapping_mul(0x9e37_79b1) >> (32 - HASH_BITS)) as usize
}
