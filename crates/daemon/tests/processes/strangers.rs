//! What a key that has no ticket can do at a peer's open port.

use crate::station::{Station, found};
use driftline::http::fleet::Fleet;
use driftline::http::status::Status;
use driftline_node::folder::Contacts;
use driftline_node::transport::{Listing, Secret, Transport, WIRE_FORMAT};
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::{Duration, Instant};

const ECHO: [u8; 8] = [1, 7, 7, 7, 7, 0, 0, 0];

#[tokio::test]
async fn a_flood_of_echoes_and_handshakes_draws_few_answers() {
    let [mut ada] = found(["ada"], Vec::new());
    ada.clock_scale = 1;
    ada.start().await;
    let (key, address) = (ada.folder.secret().unwrap().key(), ada.settings.listen);
    let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let (began, mut echoes, mut handshakes, mut buffer) = (Instant::now(), 0, 0, [0; 2000]);
    for number in 0..200 {
        let mut stranger = Transport::new(&Secret([number; 32]), "afar", WIRE_FORMAT, 1.0).unwrap();
        stranger.set_addresses([(key, Listing { addresses: vec![address.to_string()], ..Listing::default() })]);
        socket.send_to(&ECHO, address).unwrap();
        stranger.send(Instant::now(), key, vec![0]);
        loop {
            while let Some((_, bytes)) = stranger.next_datagram() {
                socket.send_to(&bytes, address).unwrap();
            }
            let Ok(len) = socket.recv(&mut buffer) else { break };
            echoes += usize::from(len == ECHO.len());
            stranger.handle_datagram(Instant::now(), address.into(), &buffer[..len]);
        }
        handshakes += stranger.connection_count();
    }
    let seconds = began.elapsed().as_secs() as usize + 1;
    assert!(echoes <= 64 + seconds && handshakes <= 32 + seconds, "{echoes} and {handshakes} in {seconds} s");
    assert!(ada.status().await.problem.is_none());
}

#[tokio::test]
async fn a_stranger_is_not_listed_among_the_links() {
    let [mut ada] = found(["ada"], Vec::new());
    ada.start().await;
    let mut stranger = Station::new("stranger");
    stranger.folder.create(&stranger.settings).unwrap();
    let ticket: driftline_node::ticket::Ticket = ada.says("invite").trim().parse().unwrap();
    stranger.folder.save_contacts(&Contacts { invitation: None, ..ticket.into() }).unwrap();
    stranger.start().await;
    let is_sponsored = |status: &Status| status.waits.iter().any(|it| it.reason.contains("through ada"));
    stranger.reaches("it has a link", |status| status.refused || is_sponsored(status)).await;
    assert!(ada.client().get::<Fleet>("/v1/fleet").await.unwrap().links.is_empty());
}

#[tokio::test]
async fn a_flood_of_tunnels_from_one_host_draws_few_answers() {
    let [mut ada] = found(["ada"], Vec::new());
    ada.clock_scale = 1;
    ada.start().await;
    let began = Instant::now();
    let is_answered = |_: &usize| {
        let mut stream = TcpStream::connect(ada.settings.listen).unwrap();
        stream.write_all(b"no handshake").is_ok() && stream.read(&mut [0; 64]).is_ok_and(|len| len > 0)
    };
    let answered = (0..400).filter(is_answered).count();
    assert!((1..=129 + began.elapsed().as_secs() as usize / 5).contains(&answered), "{answered}");
}
