//! What a reader must know before the first step.

use super::ids::Ids;
use super::model::{Model, Shape, Typists};
use super::odds::NumberOdds;
use super::script::{self, Action, Common, Texts};
use crate::Version;
use crate::coding::Coder;
use crate::outline::Outline;
use crate::sequence::run::LOWEST;

/// No delta unpacks to more than this many times its size, or this much more. One that would is padded.
const MAX_RATIO: u64 = 256;
const FREE_BYTES: u64 = 1 << 16;
/// What a step, or a second delete of a marker, counts for.
const STEP_BYTES: u64 = 64;

#[derive(Default)]
pub struct Header {
    pub thin: bool,
    pub clock: u64,
    pub floor: u64,
    /// The lowest key, other than a barrier's, that is added.
    first_key: u64,
    pub steps: u64,
    extra_deletes: u64,
    /// How long a typical skip is.
    skip_bits: u64,
    pub added_bytes: u64,
}

impl Header {
    /// Goes through the steps once, to count them.
    pub fn survey(common: Common, new: &Outline) -> (Header, Texts) {
        let Outline { thin, clock, floor, .. } = *new;
        let (mut header, mut skips) = (Header { thin, clock, floor, first_key: clock, ..Header::default() }, 0);
        let texts = script::write(common, new, |step| {
            header.steps += 1;
            header.extra_deletes += step.action.deletes().len().saturating_sub(1) as u64;
            if let Some(bits) = step.skip.checked_ilog2() {
                (header.skip_bits, skips) = (header.skip_bits + u64::from(bits), skips + 1);
            }
            if let Action::Add(piece) = step.action
                && piece.key != LOWEST
            {
                header.first_key = header.first_key.min(piece.key);
            }
        });
        let skip_bits = (1 + header.skip_bits / skips.max(1)).min(15);
        (Header { skip_bits, added_bytes: texts.added.len() as u64, ..header }, texts)
    }

    pub fn code(&self, coder: &mut impl Coder) -> Header {
        let (thin, skip_bits) = (coder.uniform(2, self.thin.into()) == 1, coder.uniform(16, self.skip_bits));
        let mut number = |bits, value| coder.number(&mut NumberOdds::about(bits), value);
        let clock = number(15, self.clock);
        let first_key = clock.saturating_sub(number(8, self.clock - self.first_key));
        let floor = clock.saturating_sub(number(9, self.clock - self.floor));
        let (steps, extra_deletes, added_bytes) =
            (number(6, self.steps), number(0, self.extra_deletes), number(8, self.added_bytes));
        Header { thin, clock, floor, first_key, steps, extra_deletes, skip_bits, added_bytes }
    }

    pub fn unpacked_bytes(&self) -> u64 {
        self.steps.saturating_add(self.extra_deletes).saturating_mul(STEP_BYTES).saturating_add(self.added_bytes)
    }

    /// The shortest body that may claim to hold this much.
    pub fn least_bytes(&self) -> u64 {
        self.unpacked_bytes().saturating_sub(FREE_BYTES).div_ceil(MAX_RATIO)
    }

    pub fn model(&self, since: &Version, cut: &Version, typists: Typists) -> Model {
        Model::new(
            Ids::new(since, cut, self.first_key..self.clock),
            Shape { thin: self.thin, skip_bits: self.skip_bits as u32, allowance: self.extra_deletes },
            typists,
        )
    }
}
