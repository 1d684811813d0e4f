//! The machines of a run, and which sites each one plays.

use crate::chance::generator;
use crate::scenario::Layout;
use anyhow::{Context, Result, ensure};
use std::net::{SocketAddr, ToSocketAddrs};

/// Among more hosts than this, a network is strained if each writes to all.
const MOST_THAT_ALL_WRITE_TO: usize = 128;
const FEW_CORRESPONDENTS: usize = 16;

pub struct Hosts {
    /// Of each one's trunk. A host that is alone has none.
    pub addresses: Vec<SocketAddr>,
    pub own: usize,
}

/// Sites are dealt out in turn, so that the few fast ones land on different hosts.
pub fn host_of(site: usize, hosts: usize) -> usize {
    site % hosts
}

impl Hosts {
    pub fn alone() -> Hosts {
        Hosts { addresses: Vec::new(), own: 0 }
    }

    pub fn resolve(names: &[String], own: usize) -> Result<Hosts> {
        ensure!(own < names.len(), "--index counts from 0, and there are {} hosts", names.len());
        let resolve = |name: &String| {
            let found = name.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
            found
                .filter(|found| found.port() < u16::MAX)
                .with_context(|| format!("cannot find {name}; write HOST:PORT"))
        };
        Ok(Hosts { addresses: names.iter().map(resolve).collect::<Result<_>>()?, own })
    }

    pub fn count(&self) -> usize {
        self.addresses.len().max(1)
    }

    pub fn of(&self, layout: &Layout, peer: usize) -> usize {
        host_of(layout.peers[peer].site, self.count())
    }

    pub fn runs(&self, layout: &Layout, peer: usize) -> bool {
        self.of(layout, peer) == self.own
    }

    /// The hosts on which this one's edits are timed. Every host is as likely, so the sample stays fair.
    pub fn receivers(&self, seed: u64) -> Vec<usize> {
        let wanted = if self.count() > MOST_THAT_ALL_WRITE_TO { FEW_CORRESPONDENTS } else { self.count() };
        rand::seq::index::sample(&mut generator(seed, "correspondents", self.own), self.count(), wanted).into_vec()
    }
}
