//! Telling a lasting overload of this peer from a burst of work.

use std::time::Duration;

/// For so long a peer must have been in arrears before it counts as overloaded. A burst of work, such as adopting a failed
/// hub's children, ends sooner by itself, and to slow authors for it would only delay their edits further.
const PATIENCE: Duration = Duration::from_secs(15);
/// Arrears are forgotten so many times as slowly as they grow, so that an overload which returns is known at once.
const FORGETTING: u32 = 8;

/// For how long this peer has lately been behind with its processor full.
#[derive(Default)]
pub(super) struct Strain(Duration);

impl Strain {
    /// Ends a `period`, and returns whether the peer is overloaded.
    pub(super) fn review(&mut self, period: Duration, is_in_arrears: bool) -> bool {
        self.0 = if is_in_arrears { PATIENCE.min(self.0 + period) } else { self.0.saturating_sub(period / FORGETTING) };
        self.0 == PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_work_is_no_overload_and_a_lasting_one_is_soon_known_again() {
        let mut strain = Strain::default();
        let mut seconds_overloaded = |seconds, is_in_arrears| {
            (0..seconds).filter(|_| strain.review(Duration::from_secs(1), is_in_arrears)).count()
        };
        for _ in 0..10 {
            assert_eq!(seconds_overloaded(12, true) + seconds_overloaded(120, false), 0);
        }
        assert!(seconds_overloaded(60, true) >= 40);
        assert_eq!(seconds_overloaded(16, false), 0);
        assert!(seconds_overloaded(3, true) > 0);
    }
}
