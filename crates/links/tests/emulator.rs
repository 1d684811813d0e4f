//! The emulator carries real packets as the model says.

use driftline_links::{Emulator, Fabric, LinkSpec};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

/// Two peers at two sites, 70 ms of real time apart, each with its socket and its front.
fn pair() -> (Emulator, [(UdpSocket, SocketAddr); 2]) {
    let link = LinkSpec { up_kbit: 352, down_kbit: 352, rtt: Duration::from_millis(700), loss: 0.0 };
    let emulator = Emulator::start(Fabric::new(1), 10.0, 2).unwrap();
    let peers = [(); 2].map(|()| {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let site = emulator.fabric(|fabric| fabric.add_site(link));
        let peer = emulator.fabric(|fabric| fabric.add_peer(site));
        let front = emulator.attach(peer, socket.local_addr().unwrap()).unwrap();
        (socket, front)
    });
    (emulator, peers)
}

fn receive(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 2000];
    let (len, from) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..len].to_vec(), from)
}

#[test]
fn packets_come_in_order_from_the_senders_front_and_never_early() {
    let (emulator, [(a, a_front), (b, b_front)]) = pair();
    let began = Instant::now();
    for n in 0..40 {
        a.send_to(&[n; 1060], b_front).unwrap();
    }
    for n in 0..40 {
        assert_eq!(receive(&b), (vec![n; 1060], a_front));
        assert!(began.elapsed() >= Duration::from_micros(74_990 + 2_500 * u64::from(n)));
    }
    b.send_to(b"roger", a_front).unwrap();
    assert_eq!(receive(&a), (b"roger".to_vec(), b_front));
    assert_eq!(emulator.fabric(|fabric| fabric.traffic().sent_bytes), 40 * 1100 + 45);
    assert_eq!(emulator.take_strain().late.count(), 41);
}

#[test]
fn a_cut_link_stores_nothing_and_strangers_get_nowhere() {
    let (emulator, [(a, _), (b, b_front)]) = pair();
    emulator.fabric(|fabric| fabric.cut(0));
    a.send_to(b"lost", b_front).unwrap();
    while emulator.fabric(|fabric| fabric.traffic().sent_packets) == 0 {
        std::thread::sleep(Duration::from_millis(1));
    }
    emulator.fabric(|fabric| fabric.restore(0));
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"stranger", b_front).unwrap();
    a.send_to(b"heard", b_front).unwrap();
    assert_eq!(receive(&b).0, b"heard");
}
