//! The core, when it spans several hosts. A packet rises on its sender's host, and descends on its receiver's.

use mio::net::UdpSocket;
use std::io;
use std::net::SocketAddr;
use std::time::SystemTime;

/// The sender, the receiver, and the time of sending.
pub const LABEL_BYTES: usize = 16;

pub struct Trunk {
    pub socket: UdpSocket,
    pub hosts: Vec<SocketAddr>,
}

pub struct Label {
    pub from: usize,
    pub to: usize,
    /// By this host's clock on arrival and the other's on leaving, so it may be negative.
    pub transit_micros: i64,
}

fn unix_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

impl Trunk {
    pub fn send(&self, host: usize, from: usize, to: usize, payload: &[u8]) -> io::Result<usize> {
        let [from, to] = [from, to].map(|peer| (peer as u32).to_le_bytes());
        self.socket.send_to(&[&from[..], &to, &unix_micros().to_le_bytes(), payload].concat(), self.hosts[host])
    }
}

/// Takes apart what [`Trunk::send`] has just sent.
pub fn unwrap(packet: &[u8]) -> Option<(Label, &[u8])> {
    let (from, rest) = packet.split_first_chunk()?;
    let (to, rest) = rest.split_first_chunk()?;
    let (sent, payload) = rest.split_first_chunk()?;
    let [from, to] = [from, to].map(|peer| u32::from_le_bytes(*peer) as usize);
    Some((Label { from, to, transit_micros: unix_micros().saturating_sub(i64::from_le_bytes(*sent)) }, payload))
}
