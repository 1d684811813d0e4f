//! What a key that has no ticket can do at a peer's open port.

use crate::station::{Station, found, until};
use driftline::http::fleet::Fleet;
use driftline::http::status::Status;
use driftline_node::folder::Contacts;
use driftline_node::transport::{Listing, Secret, Transport, WIRE_FORMAT};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

#[tokio::test]
async fn a_flood_of_echoes_and_handshakes_draws_few_answers() {
    let [mut ada] = found(["ada"], Vec::new());
    ada.clock_scale = 1;
    ada.start().await;
    let (key, address) = (ada.folder.secret().unwrap().key(), ada.settings.listen);
    let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
    let (began, mut sizes) = (Instant::now(), Vec::new());
    let answers = || std::iter::from_fn(|| socket.recv(&mut [0; 2000]).ok());
    for _ in 0..500 {
        let mut stranger = Transport::new(&Secret([9; 32]), "afar", WIRE_FORMAT, 1.0).unwrap();
        stranger.set_addresses([(key, Listing { addresses: vec![address.to_string()], ..Listing::default() })]);
        stranger.send(Instant::now(), key, vec![0]);
        let echo = vec![1, 7, 7, 7, 7, 0, 0, 0];
        for bytes in std::iter::from_fn(|| Some(stranger.next_datagram()?.1)).chain([echo]) {
            socket.send_to(&bytes, address).unwrap();
        }
        sizes.extend(answers());
    }
    until("it answers at all", async || {
        sizes.extend(answers());
        sizes.first().copied()
    })
    .await;
    let seconds = began.elapsed().as_secs() as usize + 1;
    let [echoes, handshakes] = [8..9, 1000..2000].map(|range| sizes.iter().filter(|it| range.contains(*it)).count());
    assert!(echoes <= 64 + seconds && handshakes <= 64 + seconds, "{echoes} and {handshakes} in {seconds} s");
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
