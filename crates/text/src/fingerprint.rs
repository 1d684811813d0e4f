//! A hash of a set of ids that can be added to and taken from, a span at a time.

use crate::{Id, Span};
use std::iter::Sum;
use std::ops::{Add, Sub};

/// It does not depend on the order of the spans, or on where they were cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub u32);

impl From<Span> for Fingerprint {
    #[inline]
    fn from(span: Span) -> Fingerprint {
        let hash = |id: Id| {
            let word =
                (id.stream.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ id.counter).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            Fingerprint(((word ^ word >> 32).wrapping_mul(0x94d0_49bb_1331_11eb) >> 32) as u32)
        };
        hash(span.end()) - hash(span.start)
    }
}

impl Add for Fingerprint {
    type Output = Fingerprint;

    fn add(self, other: Fingerprint) -> Fingerprint {
        Fingerprint(self.0.wrapping_add(other.0))
    }
}

impl Sub for Fingerprint {
    type Output = Fingerprint;

    fn sub(self, other: Fingerprint) -> Fingerprint {
        Fingerprint(self.0.wrapping_sub(other.0))
    }
}

impl Sum for Fingerprint {
    fn sum<I: Iterator<Item = Fingerprint>>(parts: I) -> Fingerprint {
        parts.fold(Fingerprint::default(), Add::add)
    }
}
