//! Holding messages back on a metered or busy link, so that they share a packet.
//!
//! A packet's headers cost as much as fifty keystrokes, and its acknowledgement as much again. So a message may be given a
//! time until which it can wait. All that waits leaves with the next packet, whatever that is sent for, and the keepalive
//! makes sure that there is one.

use crate::network::wire::MAX_PACKET_BYTES;
use crate::time::Time;

/// Nothing is gained by holding more than nearly a packet.
const MOST_HELD_BYTES: u64 = MAX_PACKET_BYTES as u64 * 3 / 4;

#[derive(Default)]
pub struct Hold {
    /// When what is queued must leave. Zero once it is free to.
    until: Time,
}

impl Hold {
    /// A message that can wait `until` then has made the queue grow from the first of these lengths to the second.
    pub fn add(&mut self, until: Time, [before, after]: [u64; 2]) {
        self.until = if before == 0 { until } else { self.until.min(until) };
        if after > MOST_HELD_BYTES {
            self.release();
        }
    }

    pub fn is_holding(&self) -> bool {
        self.until != Time::default()
    }

    pub fn deadline(&self) -> Time {
        if self.is_holding() { self.until } else { Time::NEVER }
    }

    /// Returns whether all that was held could have waited for ever.
    pub fn release(&mut self) -> bool {
        std::mem::take(&mut self.until) == Time::NEVER
    }
}
