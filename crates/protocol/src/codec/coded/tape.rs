//! The choices that code some changes, with their odds, kept so that many links can write them.
//!
//! Predicting a change takes nearly all the time, and a [`CodingContext`](super::CodingContext) of some hundred kilobytes. What is left for
//! each link is a dozen multiplications.

use driftline_text::coding::{Coder, FlagModel, Writer};
use std::ops::Range;

/// A link's odds are all in so many parts.
const PARTS: u64 = 1 << 16;

#[derive(Clone, Copy)]
enum Step {
    Flag { odds: FixedOdds, is_set: bool },
    Slices { start: u32, width: u32, total: u32 },
}

#[derive(Clone, Copy)]
struct FixedOdds(u32);

impl FlagModel for FixedOdds {
    #[inline(always)]
    fn shares(&self, range: u64) -> (u64, u64) {
        let set = range / PARTS * u64::from(self.0);
        (set, range - set)
    }

    fn learn(&mut self, _: bool) {}
}

#[derive(Default)]
pub struct Tape(Vec<Step>);

impl Tape {
    /// How many steps it has.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Writes just what coding these steps with `writer` would have.
    #[inline]
    pub fn play(&self, steps: Range<usize>, writer: &mut Writer) {
        for &step in &self.0[steps] {
            match step {
                Step::Flag { mut odds, is_set } => _ = writer.flag(&mut odds, is_set),
                Step::Slices { start, width, total } => writer.narrow(start, width, total),
            }
        }
    }
}

impl Coder for Tape {
    const READS: bool = false;

    fn range(&self) -> u64 {
        PARTS
    }

    fn point(&self) -> u64 {
        0
    }

    fn keep(&mut self, start: u64, range: u64) {
        self.narrow(start as u32, range as u32, PARTS as u32);
    }

    fn narrow(&mut self, start: u32, width: u32, total: u32) {
        self.0.push(Step::Slices { start, width, total });
    }

    #[inline(always)]
    fn flag(&mut self, model: &mut impl FlagModel, is_set: bool) -> bool {
        self.0.push(Step::Flag { odds: FixedOdds(model.shares(PARTS).0 as u32), is_set });
        model.learn(is_set);
        is_set
    }
}
