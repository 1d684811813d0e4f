//! How many echoes are answered. Anyone can send one, and the replies to a flood must not fill a thin uplink.
//!
//! Senders are spread over a fixed number of rations by a secret hash. So one host uses up only its own, and forged
//! addresses get no more than all rations together. A caller that goes unanswered still gets through by its handshakes.

use super::allowance::{Allowance, Rate};
use super::connection::host_of;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::Instant;

const RATIONS: usize = 16;

pub struct Replies {
    spread: RandomState,
    /// Apart from the others, so that a stranger cannot use them up without forging a member's address.
    to_members: [Allowance; RATIONS],
    to_others: [Allowance; RATIONS],
}

impl Replies {
    pub fn new(rate: Rate) -> Replies {
        let rations = || std::array::from_fn(|_| Allowance::new(rate));
        Replies { spread: RandomState::new(), to_members: rations(), to_others: rations() }
    }

    /// Whether a reply may go there now. If so, it is counted.
    pub fn take(&mut self, now: Instant, to: SocketAddr, is_listed: bool) -> bool {
        match is_listed {
            true => self.to_members[self.spread.hash_one(to) as usize % RATIONS].take(now),
            false => self.to_others[self.spread.hash_one(host_of(to)) as usize % RATIONS].take(now),
        }
    }
}
