//! How many packets the emulator carries for 600 peers, and how late: `flood PACKETS_PER_S THREADS`.

use driftline_links::{Emulator, Fabric, LinkSpec};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

const PEERS: usize = 600;
const SENDERS: usize = 4;
const SECONDS: u64 = 5;

fn main() -> std::io::Result<()> {
    let argument = |n, default| std::env::args().nth(n).and_then(|text| text.parse().ok()).unwrap_or(default);
    let (rate, threads) = (argument(1, 100_000), argument(2, 4));
    let mut fabric = Fabric::new(1);
    for _ in 0..PEERS / 5 {
        let link = LinkSpec { up_kbit: 100_000, down_kbit: 100_000, rtt: Duration::from_millis(700), loss: 0.0 };
        let site = fabric.add_site(link);
        (0..5).for_each(|_| _ = fabric.add_peer(site));
    }
    let emulator = Emulator::start(fabric, 1.0, threads)?;
    let mut peers = Vec::new();
    for peer in 0..PEERS {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        peers.push((emulator.attach(peer, socket.local_addr()?)?, socket));
    }
    let (began, total) = (Instant::now(), rate * SECONDS as usize);
    std::thread::scope(|scope| {
        for sender in 0..SENDERS {
            let peers = &peers;
            scope.spawn(move || {
                for n in (sender..total).step_by(SENDERS) {
                    let due = Duration::from_secs_f64(n as f64 / rate as f64);
                    std::thread::sleep(due.saturating_sub(began.elapsed()));
                    let to = (n + 1 + n / PEERS % 9) % PEERS;
                    peers[n % PEERS].1.send_to(&[0; 400], peers[to].0).expect("loopback takes it");
                }
            });
        }
    });
    let sending = began.elapsed();
    std::thread::sleep(Duration::from_secs(1));
    let strain = emulator.take_strain();
    let [median, p99, worst] = [0.5, 0.99, 1.0].map(|quantile| strain.late.quantile(quantile));
    println!(
        "{} of {total} packets sent in {sending:.1?}; late by {median:?} / {p99:?} / {worst:?}",
        strain.late.count()
    );
    Ok(())
}
