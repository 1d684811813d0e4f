//! Whether a link is behind because this peer's processor is full.
//!
//! A thin link is behind while the processor idles, and a busy peer may well keep up. Only both together are overload.

use crate::time::Time;
use std::ops::Range;
use std::time::Duration;

/// For so long a link may be behind, with the processor full.
const PATIENCE: Duration = Duration::from_secs(3);
/// The time that it has to catch up after an absence, whose backlog ends by itself unless the peer is too slow for the load.
/// It is never longer than the absence was.
const MOST_GRACE: Duration = Duration::from_secs(60);
/// A new link may only have taken the place of another.
const FIRST_GRACE: Duration = Duration::from_secs(20);

/// Bytes that take longer than this to be acknowledged are a backlog, however fast the link is.
const LONGEST_TRANSIT: Duration = Duration::from_secs(2);

/// What the reviews of one link have found.
pub struct Arrears {
    grace: Duration,
    /// Grows while it is behind with the processor full, and shrinks otherwise, so that a moment's rest does not end an overload.
    strain: Duration,
    heard_at: Time,
    /// Where the live channel ended at some review, until that has arrived, and for how long the neighbour has been heard since.
    timed: (u64, Duration),
}

impl Default for Arrears {
    fn default() -> Arrears {
        Arrears { grace: FIRST_GRACE, strain: Duration::ZERO, heard_at: Time::default(), timed: (0, Duration::ZERO) }
    }
}

impl Arrears {
    /// Whether some of the `undelivered` bytes are overdue. The time in which a link is silent does not count, since it may be lost.
    pub fn is_late(&mut self, period: Duration, undelivered: Range<u64>, heard_at: Time) -> bool {
        let was_heard = std::mem::replace(&mut self.heard_at, heard_at) != heard_at;
        if undelivered.start >= self.timed.0 {
            self.timed = (undelivered.end, Duration::ZERO);
        } else if was_heard {
            self.timed.1 += period;
        }
        self.timed.1 >= LONGEST_TRANSIT
    }

    /// Ends a `period`, and returns whether the link shows overload. `is_behind` is None while the neighbour cannot be heard.
    pub fn review(&mut self, period: Duration, is_behind: Option<bool>, was_saturated: bool) -> bool {
        self.grace = match is_behind {
            None => MOST_GRACE.min(self.grace + period),
            Some(true) => self.grace.saturating_sub(period),
            Some(false) => Duration::ZERO,
        };
        self.strain = match is_behind == Some(true) && was_saturated && self.grace.is_zero() {
            // One long turn, or a sleep, is no overload.
            true => (self.strain + period.min(PATIENCE / 2)).min(2 * PATIENCE),
            false => self.strain.saturating_sub(period),
        };
        is_behind.is_some() && self.strain >= PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_thin_link_nor_a_busy_peer_nor_a_lost_link_nor_a_return_is_overload() {
        let mut arrears = Arrears::default();
        let mut within_a_minute = |is_behind, was_saturated| {
            (0..60).any(|_| arrears.review(Duration::from_secs(1), is_behind, was_saturated))
        };
        for (is_behind, was_saturated) in [(Some(true), false), (Some(false), true), (None, true), (Some(true), true)] {
            assert!(!within_a_minute(is_behind, was_saturated));
        }
        assert!(!within_a_minute(Some(false), true) && within_a_minute(Some(true), true));
    }
}
