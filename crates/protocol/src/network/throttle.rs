//! Asking a parent to send more slowly, while this peer's processor cannot keep up.
//!
//! A turn hears all that came during the one before. So once edits come faster than they can be applied, turns grow without
//! end, and open documents wait with the rest. A parent that keeps to a limit finds the link too thin for the load, and does
//! what it does on any such link: it sends the open documents live, and the rest later.

use super::event::LinkId;
use crate::time::Time;
use std::time::Duration;

/// The limit is set anew this often, or after each turn if those are longer.
const PERIOD: Duration = Duration::from_secs(1);
/// A peer is overloaded if turns with more work than this take up three quarters of a period.
const LONG_WORK: Duration = Duration::from_millis(150);
/// Room for the open documents of a site.
const LEAST_BYTES_PER_SECOND: u64 = 2_000;
/// A limit is lifted once it is this many times what arrives.
const UNUSED: u64 = 4;

/// The limit on one link to a parent.
pub struct Throttle {
    pub link: LinkId,
    /// In bytes a second.
    pub limit: Option<u64>,
    began: Time,
    /// What the link had brought by then.
    received_bytes: u64,
    long_work: Duration,
}

impl Throttle {
    pub fn new(now: Time, link: LinkId, received_bytes: u64) -> Throttle {
        Throttle { link, limit: None, began: now, received_bytes, long_work: Duration::ZERO }
    }

    /// A turn's `work` has just ended. Returns whether the limit has changed.
    pub fn end_work(&mut self, now: Time, work: Duration, received_bytes: u64) -> bool {
        if work > LONG_WORK {
            self.long_work += work;
        }
        let period = now - self.began;
        if period < PERIOD {
            return false;
        }
        let rate = (received_bytes - self.received_bytes) * 1000 / period.as_millis() as u64;
        let limit = if self.long_work > period * 3 / 4 {
            // What it has just taken in is the most that it can.
            Some((rate * 3 / 4).min(self.limit.unwrap_or(u64::MAX)).max(LEAST_BYTES_PER_SECOND))
        } else {
            self.limit.filter(|&limit| limit < UNUSED * rate).map(|limit| limit + limit / 8)
        };
        let has_changed = limit != self.limit;
        *self = Throttle { limit, ..Throttle::new(now, self.link, received_bytes) };
        has_changed
    }
}
