//! How large a session's packets are.
//!
//! A full packet fits every path that QUIC can open a connection on. But a path can narrow later, and a tunnel need not
//! say so. The only sign is that large packets are lost again and again, while smaller ones arrive.

use super::outbox::Feedback;
use crate::network::wire::{MAX_PACKET_BYTES, NARROW_PACKET_BYTES};
use crate::time::Time;
use std::time::Duration;

/// Each try of a path that is still narrow holds the stream up for a round trip.
const TRIES_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// Fits the 296 bytes of a slow serial line.
const TINY_PACKET_BYTES: usize = 200;

#[derive(Default)]
pub struct Mtu {
    narrow: Limit<NARROW_PACKET_BYTES, 3>,
    /// Such paths are rare, and so it takes more proof.
    tiny: Limit<TINY_PACKET_BYTES, 8>,
}

impl Mtu {
    pub fn packet_bytes(&self, now: Time) -> usize {
        self.narrow.packet_bytes(now).min(self.tiny.packet_bytes(now))
    }

    /// For bytes that were lost. One loss is enough to make these small, so the stream moves while the path is in doubt.
    pub fn resent_packet_bytes(&self, now: Time) -> usize {
        self.tiny.packet_bytes(now).min(if self.narrow.strikes > 0 { NARROW_PACKET_BYTES } else { MAX_PACKET_BYTES })
    }

    /// Returns whether packets are small from now on.
    pub fn observe(&mut self, now: Time, feedback: &Feedback) -> bool {
        let &Feedback { largest_delivered, largest_lost, .. } = feedback;
        let narrow_loss = largest_lost.filter(|&(bytes, _)| bytes <= NARROW_PACKET_BYTES);
        self.narrow.observe(now, largest_delivered, largest_lost)
            | self.tiny.observe(now, largest_delivered, narrow_loss)
    }
}

/// It holds after `STRIKES` round trips in a row that lose a packet of over `BYTES`, and deliver none as large.
#[derive(Default)]
struct Limit<const BYTES: usize, const STRIKES: u32> {
    /// The size that was last lost, and when that was seen.
    lost: (usize, Time),
    strikes: u32,
    until: Time,
}

impl<const BYTES: usize, const STRIKES: u32> Limit<BYTES, STRIKES> {
    fn packet_bytes(&self, now: Time) -> usize {
        if now < self.until { BYTES } else { MAX_PACKET_BYTES }
    }

    fn observe(&mut self, now: Time, largest_delivered: usize, largest_lost: Option<(usize, Time)>) -> bool {
        if self.strikes > 0 && largest_delivered >= self.lost.0 {
            (self.strikes, self.until) = (0, Time::default());
        }
        let is_suspect =
            |&(bytes, sent_at): &(usize, Time)| bytes > BYTES.max(largest_delivered) && sent_at >= self.lost.1;
        let Some((bytes, _)) = largest_lost.filter(is_suspect) else { return false };
        (self.lost, self.strikes) = ((bytes, now), STRIKES.min(self.strikes + 1));
        if self.strikes == STRIKES {
            self.until = now + TRIES_AGAIN_AFTER;
        }
        self.strikes == STRIKES
    }
}
