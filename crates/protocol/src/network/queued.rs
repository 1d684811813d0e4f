//! The routed messages that are waiting for their turn on one link.
//!
//! Their senders repeat them on timers that know nothing of queues, so a thin link could fill with copies. And a relay
//! that dropped whatever came while it was congested would throw away a vote that took minutes to reach it. So a link
//! queues no message twice, and is congested for each sender and receiver apart.

use super::session::{Channel, Lane, Session};
use super::traffic::Traffic;
use crate::identity::PeerId;
use crate::time::Time;
use std::collections::VecDeque;

/// For all senders together.
const MAX_MESSAGES: usize = 1024;
const MAX_BYTES: u64 = 512 << 10;

struct Queued {
    route: (PeerId, PeerId),
    hash: blake3::Hash,
    bytes: u64,
    /// Where it ends in the session's live stream.
    end: u64,
}

#[derive(Default)]
pub struct QueuedMail(VecDeque<Queued>);

impl QueuedMail {
    /// Queues a message from one peer to another, and says whether there was room and need for it.
    pub fn offer(
        &mut self,
        session: &mut Session,
        route: (PeerId, PeerId),
        until: Time,
        message: &[u8],
        traffic: &mut Traffic,
    ) -> bool {
        while self.0.pop_front_if(|queued| session.has_sent(queued.end)).is_some() {}
        let (hash, mut same_route) = (blake3::hash(message), self.0.iter().filter(|queued| queued.route == route));
        let has_room = self.0.len() < MAX_MESSAGES
            && self.0.iter().map(|queued| queued.bytes).sum::<u64>() <= MAX_BYTES
            && same_route.clone().map(|queued| queued.bytes).sum::<u64>() <= session.congestion_bytes();
        let is_taken = has_room && !same_route.any(|queued| queued.hash == hash);
        if is_taken {
            session.send_by(until, Lane::Routed, message, traffic);
            self.0.push_back(Queued {
                route,
                hash,
                bytes: message.len() as u64,
                end: session.undelivered(Channel::Live).end,
            });
        }
        is_taken
    }
}
