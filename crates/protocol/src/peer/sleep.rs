//! Noticing that this peer has been asleep, so that what its neighbours last said is old.

use crate::time::{Time, Wall, is_sleep};
use std::time::Duration;

/// Both clocks, as of the last poll.
pub struct LastPoll(pub Time, pub Wall);

impl LastPoll {
    /// A paused process sees the gap on both clocks. In a suspended laptop the steady one stands still.
    pub fn has_slept(&mut self, now: Time, wall: Wall, lag: Duration) -> bool {
        let LastPoll(then, wall_then) = std::mem::replace(self, LastPoll(now, wall));
        let by_the_wall = Duration::from_secs(wall.unix_seconds.saturating_sub(wall_then.unix_seconds));
        is_sleep((now - then).max(by_the_wall), lag)
    }
}
