//! How large a session's packets are.
//!
//! A full packet fits every path that QUIC can open a connection on. But a path can narrow later, and a tunnel need not
//! say so. The only sign is that large packets are lost again and again, while smaller ones arrive.

use super::outbox::Feedback;
use crate::network::wire::{MAX_PACKET_BYTES, NARROW_PACKET_BYTES};
use crate::time::Time;
use std::time::Duration;

/// Round trips in a row that lose a large packet, and deliver none as large.
const STRIKES: u32 = 3;
/// Each try of a path that is still narrow holds the stream up for a round trip.
const TRIES_AGAIN_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Mtu {
    /// The size that was last lost, and when that was seen.
    lost: (usize, Time),
    strikes: u32,
    narrow_until: Time,
}

impl Mtu {
    pub fn packet_bytes(&self, now: Time) -> usize {
        if now < self.narrow_until { NARROW_PACKET_BYTES } else { MAX_PACKET_BYTES }
    }

    /// For bytes that were lost. One loss is enough to make these small, so the stream moves while the path is in doubt.
    pub fn resent_packet_bytes(&self) -> usize {
        if self.strikes > 0 { NARROW_PACKET_BYTES } else { MAX_PACKET_BYTES }
    }

    /// Returns whether packets are small from now on.
    pub fn observe(&mut self, now: Time, feedback: &Feedback) -> bool {
        if self.strikes > 0 && feedback.largest_delivered >= self.lost.0 {
            (self.strikes, self.narrow_until) = (0, Time::default());
        }
        let is_suspect = |&(bytes, sent_at): &(usize, Time)| {
            bytes > NARROW_PACKET_BYTES.max(feedback.largest_delivered) && sent_at >= self.lost.1
        };
        let Some((bytes, _)) = feedback.largest_lost.filter(is_suspect) else { return false };
        (self.lost, self.strikes) = ((bytes, now), STRIKES.min(self.strikes + 1));
        if self.strikes == STRIKES {
            self.narrow_until = now + TRIES_AGAIN_AFTER;
        }
        self.strikes == STRIKES
    }
}
