//! Notices that a link has suddenly become many times slower, as after a failover.
//!
//! The usual signs of congestion come too late then. Answers take so long that the session stalls, and a stall excuses
//! every loss. But packets that left close together arrive far apart, one after another. An outage or a longer route
//! makes only one such gap.

use super::pace::Pacer;
use super::path::Sample;
use std::time::Duration;

/// The usual signs deal with a smaller fall.
const SLOWDOWN: u32 = 8;
/// Jitter does not last this long.
const SHORTEST_RUN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Collapse {
    last: Option<Sample>,
    /// The sample that ended the first of the current run of long gaps.
    spread_since: Option<Sample>,
}

impl Collapse {
    /// Returns the link's rate in bytes a second, if that is a fraction of the pacer's. The sender's `lag` can spread packets out too.
    pub fn observe(&mut self, sample: &Sample, pacer: &Pacer, others_queue: Duration, lag: Duration) -> Option<u64> {
        let last = self.last.replace(*sample)?;
        let is_spread = sample.time_since(&last) > SLOWDOWN * (sample.sent_at - last.sent_at);
        self.spread_since = is_spread.then(|| self.spread_since.unwrap_or(*sample));
        // Another sender's burst spreads packets out too, but it is a small part of that sender's queue.
        let first =
            self.spread_since.filter(|first| sample.time_since(first) >= SHORTEST_RUN.max(others_queue / 4) + lag)?;
        // A trickle that is caught in another's flood says nothing about the link.
        let at_pace = pacer.time_for(sample.bytes_since(&first));
        let was_sent_at_pace = sample.sent_at - first.sent_at <= SLOWDOWN * at_pace + pacer.burst();
        (was_sent_at_pace && sample.time_since(&first) > SLOWDOWN * at_pace).then(|| sample.rate_since(&first))
    }
}
