//! What the emulator's threads share: the model, the sockets, and the clock.

use crate::fabric::Fabric;
use crate::lateness::Lateness;
use crate::trunk::Trunk;
use mio::net::UdpSocket;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, MutexGuard, RwLock};
use std::time::{Duration, Instant};

/// Tells the trunk from the fronts, whose tokens are their peers' numbers.
pub(crate) const TRUNK: usize = usize::MAX - 1;

/// How well the emulator kept up, and the network between it and other hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    /// Of each packet that was delivered, in real time, beyond the moment at which the model delivers it.
    pub late: Lateness,
    /// Packets that the kernel would not take.
    pub unsent: u64,
    /// Packets handed on to another host's emulator.
    pub sent_to_hosts: u64,
    /// Packets that came from one.
    pub received_from_hosts: u64,
    /// The least time that a packet took from each other host. It includes how far that host's clock is behind.
    pub least_transit_micros: BTreeMap<usize, i64>,
}

/// The model, and the record of how well it was followed.
pub(crate) struct Model {
    pub fabric: Fabric,
    pub strain: Strain,
}

pub(crate) struct Port {
    pub front: UdpSocket,
    pub behind: Behind,
}

#[derive(Clone, Copy)]
pub(crate) enum Behind {
    /// The peer's own socket.
    Peer(SocketAddr),
    /// The number of the other host that runs it.
    Host(usize),
}

#[derive(Default)]
pub(crate) struct Ports {
    pub by_peer: FxHashMap<usize, Port>,
    pub peer_at: FxHashMap<SocketAddr, usize>,
    pub trunk: Option<Trunk>,
}

pub(crate) struct Shared {
    pub model: Mutex<Model>,
    pub ports: RwLock<Ports>,
    pub stopping: AtomicBool,
    pub began: Instant,
    pub clock_scale: f64,
}

impl Shared {
    /// The model's time.
    pub fn now(&self) -> u64 {
        (self.began.elapsed().as_secs_f64() * self.clock_scale * 1e6) as u64
    }

    /// The real time that a span of the model's takes.
    pub fn real(&self, micros: u64) -> Duration {
        Duration::from_secs_f64(micros as f64 / self.clock_scale / 1e6)
    }

    pub fn model(&self) -> MutexGuard<'_, Model> {
        self.model.lock().expect("no thread panics in the model")
    }
}
