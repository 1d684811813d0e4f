//! How many handshakes are answered. Each answer is over a kilobyte, so a flood of them would fill a thin uplink.
//!
//! Nothing in a first packet tells a member from a stranger. So every caller is charged, and a handshake is refunded once its key
//! turns out to be known or invited. A caller that has yet to prove its address draws on one ration for all, so forged
//! addresses cannot use up a host's own.

use super::allowance::{Allowance, Rate};
use super::tunnel::{MAX_UNPROVEN_TUNNELS, TunnelId};
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::{Duration, Instant};

const HOST_RATIONS: usize = 16;
/// For each host, since TCP proves its address. A whole fleet may call through one proxy.
const TUNNELS: Rate = Rate {
    burst: MAX_UNPROVEN_TUNNELS as u16,
    shortest_gap: Duration::from_secs(5),
    longest_gap: Duration::from_secs(5),
    slows_over: Duration::from_secs(1),
};
/// Beyond this, all begin afresh.
const MOST_TUNNEL_HOSTS: usize = 4096;

/// The ration that has paid for a handshake.
#[derive(Clone, Copy)]
pub struct Charge(usize);

pub struct Reception {
    spread: RandomState,
    /// The last is for addresses that may be forged.
    rations: [Allowance; HOST_RATIONS + 1],
    tunnels: HashMap<u128, Allowance>,
}

impl Reception {
    pub fn new(rate: Rate) -> Reception {
        Reception {
            spread: RandomState::new(),
            rations: std::array::from_fn(|_| Allowance::new(rate)),
            tunnels: HashMap::new(),
        }
    }

    /// None if the caller's ration is used up.
    pub fn charge(&mut self, now: Instant, proven_host: Option<IpAddr>) -> Option<Charge> {
        let ration = proven_host.map_or(HOST_RATIONS, |host| self.spread.hash_one(host) as usize % HOST_RATIONS);
        self.rations[ration].take(now).then_some(Charge(ration))
    }

    /// For the handshake of TLS with which a tunnel begins. False if that host's ration is used up.
    pub fn charge_tunnel(&mut self, now: Instant, host: IpAddr) -> bool {
        if self.tunnels.len() > MOST_TUNNEL_HOSTS {
            self.tunnels.clear();
        }
        self.tunnels.entry(TunnelId::new(host, 0).host()).or_insert_with(|| Allowance::new(TUNNELS)).take(now)
    }

    pub fn refund_tunnel(&mut self, tunnel: Option<TunnelId>) {
        tunnel.and_then(|it| self.tunnels.get_mut(&it.host())).into_iter().for_each(Allowance::refund);
    }

    pub fn refund(&mut self, charge: Option<Charge>) {
        charge.into_iter().for_each(|Charge(ration)| self.rations[ration].refund());
    }
}
