//! Puts real processes behind the links of a [`Fabric`], with no privileges.
//!
//! Each peer has a **front**: a UDP socket here, whose address it advertises. A packet from A to B's front is held as
//! long as the model says, then sent to B from A's front. So peers only ever see fronts, and replies come this way too.

use crate::fabric::Fabric;
use crate::shard::Shard;
use crate::shared::{Behind, Model, Port, Ports, Shared, Strain, TRUNK};
use crate::trunk::Trunk;
use mio::net::UdpSocket;
use mio::{Interest, Poll, Registry, Token, Waker};
use socket2::SockRef;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, RwLock, RwLockWriteGuard};
use std::thread::{self, JoinHandle};
use std::time::Instant;

/// The kernel grants less if it must.
const FRONT_BUFFER_BYTES: usize = 4 << 20;

struct Worker {
    registry: Registry,
    waker: Waker,
    thread: JoinHandle<()>,
}

/// Stops when it is dropped.
pub struct Emulator {
    shared: Arc<Shared>,
    workers: Vec<Worker>,
}

impl Emulator {
    /// `clock_scale` speeds up rates and delays alike. One thread carries some 100,000 packets a second.
    pub fn start(fabric: Fabric, clock_scale: f64, threads: usize) -> io::Result<Emulator> {
        let shared = Arc::new(Shared {
            model: Mutex::new(Model { fabric, strain: Strain::default() }),
            ports: RwLock::default(),
            stopping: AtomicBool::new(false),
            began: Instant::now(),
            clock_scale,
        });
        let mut emulator = Emulator { shared, workers: Vec::new() };
        for _ in 0..threads.max(1) {
            let poll = Poll::new()?;
            let registry = poll.registry().try_clone()?;
            let waker = Waker::new(&registry, Token(usize::MAX))?;
            let shard = Shard::new(emulator.shared.clone(), poll);
            let thread = thread::Builder::new().name("links".into()).spawn(|| shard.run())?;
            emulator.workers.push(Worker { registry, waker, thread });
        }
        Ok(emulator)
    }

    /// Puts a peer of the fabric, whose one socket is at `behind`, on its site's link. Returns the address to advertise.
    pub fn attach(&self, peer: usize, behind: SocketAddr) -> io::Result<SocketAddr> {
        self.ports().peer_at.insert(behind, peer);
        self.open_front(peer, Behind::Peer(behind))
    }

    /// Returns the address at which the peers here can reach one that another host runs. It needs a trunk.
    pub fn attach_afar(&self, peer: usize, host: usize) -> io::Result<SocketAddr> {
        self.open_front(peer, Behind::Host(host))
    }

    /// Joins this emulator, at `hosts[own]`, to those of the others. All have the same fabric, and no site is split.
    pub fn open_trunk(&self, hosts: Vec<SocketAddr>, own: usize) -> io::Result<()> {
        let mut socket = UdpSocket::bind(hosts[own])?;
        SockRef::from(&socket).set_recv_buffer_size(FRONT_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(FRONT_BUFFER_BYTES)?;
        let mut ports = self.ports();
        self.workers[0].registry.register(&mut socket, Token(TRUNK), Interest::READABLE)?;
        ports.trunk = Some(Trunk { socket, hosts });
        Ok(())
    }

    fn open_front(&self, peer: usize, behind: Behind) -> io::Result<SocketAddr> {
        let mut front = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        SockRef::from(&front).set_recv_buffer_size(FRONT_BUFFER_BYTES)?;
        let address = front.local_addr()?;
        // One thread has all the packets for a site, so that it can queue them in order.
        let worker = &self.workers[self.fabric(|fabric| fabric.site_of(peer)) % self.workers.len()];
        let mut ports = self.ports();
        worker.registry.register(&mut front, Token(peer), Interest::READABLE)?;
        ports.by_peer.insert(peer, Port { front, behind });
        Ok(address)
    }

    fn ports(&self) -> RwLockWriteGuard<'_, Ports> {
        self.shared.ports.write().expect("no thread panics over the ports")
    }

    /// Reads or changes the model. All packets wait meanwhile.
    pub fn fabric<T>(&self, with: impl FnOnce(&mut Fabric) -> T) -> T {
        with(&mut self.shared.model().fabric)
    }

    /// Since the last call.
    pub fn take_strain(&self) -> Strain {
        std::mem::take(&mut self.shared.model().strain)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Release);
        for worker in self.workers.drain(..) {
            if worker.waker.wake().is_ok() {
                let _ = worker.thread.join();
            }
        }
    }
}
