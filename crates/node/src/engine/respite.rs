//! A silence begins at once, unless the peer must first finish something with the council.

use driftline_protocol::time::Time;
use std::time::Duration;

const TIME_TO_DECLARE: Duration = Duration::from_secs(20);
/// A first ledger can have megabytes, and the council may be out of reach.
const BYTES_TO_JOIN: u64 = 200_000;
const TIME_TO_JOIN: Duration = Duration::from_secs(15 * 60);

/// What a silence would cut short.
#[derive(Clone, Copy)]
pub enum Errand {
    /// The roster does not yet say that the site is metered, so the fleet would go on calling it.
    Declaring,
    /// Only the council can take this peer's ticket, and until then no shipmate syncs with it.
    Joining,
}

/// When the bill began to ask for silence, and how many bytes this peer had counted by then.
#[derive(Clone, Copy)]
pub struct Respite {
    pub since: Time,
    pub counted_bytes: u64,
}

impl Respite {
    pub fn lasts(self, errand: Errand, now: Time, counted_bytes: u64) -> bool {
        match errand {
            Errand::Declaring => now - self.since < TIME_TO_DECLARE,
            Errand::Joining => now - self.since < TIME_TO_JOIN && counted_bytes - self.counted_bytes < BYTES_TO_JOIN,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_puts_a_silence_off_for_only_so_many_bytes_and_minutes() {
        let respite = Respite { since: Time::default(), counted_bytes: 1_000_000 };
        let lasts =
            |minutes, bytes| respite.lasts(Errand::Joining, respite.since + Duration::from_mins(minutes), bytes);
        assert_eq!([lasts(14, 1_199_999), lasts(15, 1_000_000), lasts(0, 1_200_000)], [true, false, false]);
    }
}
