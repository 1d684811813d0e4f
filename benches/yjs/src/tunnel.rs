//! Puts the kernel's own TCP behind a scenario's links, packet by packet. It needs a network namespace to itself.
//!
//! Each peer has an address of its own, and a front in another subnet, which is routed to a TUN device. A packet from A
//! to B's front is held as long as the link model says, and then comes from A's front to B. That swaps two bytes of its
//! header, so its checksums still hold.

use anyhow::{Context, Result, ensure};
use driftline_lab::link::{self, LinkControl};
use driftline_lab::scenario::{START, Scenario};
use driftline_lab::timeline::Timeline;
use driftline_links::{HEADER_BYTES, Hop, LinkSpec, MAX_PAYLOAD_BYTES, Traffic};
use driftline_protocol::time::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// The server is in a data centre at the core.
const SERVERS_LINK: LinkSpec = LinkSpec { up_kbit: 1_000_000, down_kbit: 1_000_000, rtt: Duration::ZERO, loss: 0.0 };
/// Where an IPv4 header has its addresses.
const SOURCE: usize = 12;
const DESTINATION: usize = 16;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Cue(usize),
    Count,
    Descends(Vec<u8>),
    Arrives(Vec<u8>),
}

/// The server is the peer after the scenario's last.
pub struct Tunnel {
    device: File,
    subnet: u8,
}

impl Tunnel {
    pub fn open(number: u8, congestion_control: &str) -> Result<Tunnel> {
        let (name, subnet) = (format!("links{number}"), 2 * number);
        let device = open_device(&name).context("cannot make a TUN device; `make yjs` shows how to run this")?;
        for arguments in [
            format!("link set {name} up mtu {} txqueuelen 10000", MAX_PAYLOAD_BYTES + HEADER_BYTES),
            format!("route add local 10.{subnet}.0.0/16 dev lo"),
            format!("route add 10.{}.0.0/16 dev {name} congctl {congestion_control}", subnet + 1),
        ] {
            ensure!(Command::new("ip").args(arguments.split(' ')).status()?.success(), "`ip {arguments}` failed");
        }
        Ok(Tunnel { device, subnet })
    }

    pub fn address(&self, peer: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(10, self.subnet, 0, 1).to_bits() + peer as u32)
    }

    pub fn front(&self, peer: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.address(peer).to_bits() + (1 << 16))
    }

    /// Until the scenario ends. Returns each site's traffic under load and in all, and the server's last.
    pub fn carry(&self, scenario: &Scenario, timeline: &Timeline, start: Instant) -> Result<[Vec<Traffic>; 2]> {
        let ((sender, packets), mut device) = (mpsc::channel(), self.device.try_clone()?);
        std::thread::spawn(move || {
            let mut buffer = [0; MAX_PAYLOAD_BYTES + HEADER_BYTES];
            while device.read(&mut buffer).is_ok_and(|len| sender.send(buffer[..len].to_vec()).is_ok()) {}
        });
        let (mut fabric, mut control) = (link::fabric(&timeline.layout, scenario.seed), LinkControl::default());
        let core = fabric.add_site(SERVERS_LINK);
        fabric.add_peer(core);

        let began = Instant::now();
        let (now, due) =
            (|| began.elapsed().as_micros() as u64, |at: Time| (start + (at - START) - began).as_micros() as u64);
        let cues = timeline.cues.iter().enumerate().map(|(place, cue)| (cue.at, Event::Cue(place)));
        let planned = cues.chain([START, scenario.load_ends(), timeline.ends].map(|at| (at, Event::Count)));
        let mut events = BinaryHeap::from_iter(planned.map(|(at, event)| Reverse((due(at), event))));
        let mut counts: Vec<Vec<Traffic>> = Vec::new();
        while let Some(&Reverse((at, _))) = events.peek().filter(|_| counts.len() < 3) {
            if at > now() {
                let Ok(packet) = packets.recv_timeout(Duration::from_micros(at.saturating_sub(now()))) else {
                    continue;
                };
                let Some((from, to, len)) = label(&packet) else { continue };
                match fabric.send(now(), from, to, len) {
                    Hop::Dropped => {}
                    Hop::Arrives(at) => events.push(Reverse((at, Event::Arrives(packet)))),
                    Hop::ReachesCore(at) => events.push(Reverse((at, Event::Descends(packet)))),
                }
                continue;
            }
            match events.pop().expect("it was just seen").0.1 {
                Event::Cue(place) => control.apply(timeline, &timeline.cues[place].action, &mut fabric),
                Event::Count => counts.push((0..=core).map(|site| fabric.site_traffic(site)).collect()),
                Event::Descends(packet) => {
                    let arrival = label(&packet).and_then(|(_, to, len)| fabric.descend(at, to, len));
                    events.extend(arrival.map(|at| Reverse((at, Event::Arrives(packet)))));
                }
                Event::Arrives(mut packet) if label(&packet).is_some_and(|(from, to, _)| fabric.reaches(from, to)) => {
                    packet.swap(SOURCE + 1, DESTINATION + 1);
                    (&self.device).write_all(&packet)?;
                }
                Event::Arrives(_) => {}
            }
        }
        Ok([1, 2].map(|end| counts[end].iter().zip(&counts[0]).map(|(then, first)| then.since(*first)).collect()))
    }
}

/// The sender and receiver of a TCP packet, and its length without the headers that the model adds.
fn label(packet: &[u8]) -> Option<(usize, usize, usize)> {
    let len = packet.len().checked_sub(HEADER_BYTES).filter(|_| packet[0] >> 4 == 4)?;
    let peer = |at: usize| usize::from(u16::from_be_bytes([packet[at + 2], packet[at + 3]])) - 1;
    Some((peer(SOURCE), peer(DESTINATION), len))
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn open_device(name: &str) -> std::io::Result<File> {
    use std::os::fd::AsRawFd;
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let ifr_name = std::array::from_fn(|at| name.as_bytes().get(at).map_or(0, |&byte| byte as _));
    let ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    let mut request = libc::ifreq { ifr_name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags } };
    // SAFETY: the descriptor is open, and this call takes one `ifreq`, which outlives it.
    let status = unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) };
    if status == 0 { Ok(device) } else { Err(std::io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
fn open_device(_: &str) -> std::io::Result<File> {
    Err(std::io::ErrorKind::Unsupported.into())
}
