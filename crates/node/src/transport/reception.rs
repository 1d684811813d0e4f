//! How many handshakes are answered. Each answer is over a kilobyte, so a flood of them would fill a thin uplink.
//!
//! Nothing in a first packet tells a member from a stranger. So every caller is charged, and a handshake is refunded once its key
//! turns out to be known or invited. A caller that has yet to prove its address draws on one ration for all, so forged
//! addresses cannot use up a host's own.

use super::allowance::{Allowance, Rate};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Instant;

const HOST_RATIONS: usize = 16;

/// The ration that has paid for a handshake.
#[derive(Clone, Copy)]
pub struct Charge(usize);

pub struct Reception {
    spread: RandomState,
    /// The last is for addresses that may be forged.
    rations: [Allowance; HOST_RATIONS + 1],
}

impl Reception {
    pub fn new(rate: Rate) -> Reception {
        Reception { spread: RandomState::new(), rations: std::array::from_fn(|_| Allowance::new(rate)) }
    }

    /// None if the caller's ration is used up.
    pub fn charge(&mut self, now: Instant, proven_host: Option<IpAddr>) -> Option<Charge> {
        let ration = proven_host.map_or(HOST_RATIONS, |host| self.spread.hash_one(host) as usize % HOST_RATIONS);
        self.rations[ration].take(now).then_some(Charge(ration))
    }

    pub fn refund(&mut self, charge: Option<Charge>) {
        charge.into_iter().for_each(|Charge(ration)| self.rations[ration].refund());
    }
}
