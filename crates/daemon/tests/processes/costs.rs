//! What a peer takes of its link and its machine, and whether it says so truly.

use crate::api::Socket;
use crate::station::{Station, fleet, found, until};
use driftline::http::fleet::Fleet;
use driftline_node::Settings;
use serde_json::json;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use tokio::net::UdpSocket;

#[tokio::test]
async fn idle_sockets_keep_nothing_of_what_they_have_carried() {
    let text = "Wind 40 kn, and rising.\n".repeat(40_000);
    let [ada] = fleet(["ada"], &text).await;
    let before = ada.status().await.heap_bytes;
    let open_tab = |_| {
        let mut tab = Socket::open(&ada, "/v1/docs/log/live");
        assert!(tab.0.read().unwrap().len() > text.len());
        tab.send(json!({"type": "nonsense", "text": text}));
        tab.next("error");
        tab
    };
    let tabs = Vec::from_iter((0..30).map(open_tab));
    let grown = ada.status().await.heap_bytes.saturating_sub(before);
    assert!(grown < 4 * text.len(), "{} tabs take {grown} bytes", tabs.len());
}

/// Stands between a ship and its hub, and counts each way as IPv4 has it.
async fn modem(hub: SocketAddr) -> (SocketAddr, Arc<Mutex<[u64; 2]>>) {
    let socket = UdpSocket::bind((hub.ip(), 0)).await.unwrap();
    let (address, counted) = (socket.local_addr().unwrap(), Arc::new(Mutex::new([0; 2])));
    let counter = counted.clone();
    tokio::spawn(async move {
        let (mut ship, mut datagram) = (hub, [0; 2048]);
        while let Ok((len, from)) = socket.recv_from(&mut datagram).await {
            ship = if from == hub { ship } else { from };
            counter.lock().unwrap()[usize::from(from == hub)] += len as u64 + 28;
            let _ = socket.send_to(&datagram[..len], if from == hub { ship } else { hub }).await;
        }
    });
    (address, counted)
}

#[tokio::test]
async fn the_bytes_that_a_peer_shows_are_those_on_its_link() {
    let [mut hub] = found(["hub"], vec![("log".into(), "one".into())]);
    hub.start().await;
    let ((modem, counted), mut ship) = (modem(hub.settings.listen).await, Station::new("ship"));
    let (ticket, Settings { listen, http, .. }) = (hub.says("invite"), &ship.settings);
    ship.says(&format!("join {ticket} --name ship --site ship --listen {listen} --http {http} --advertise none"));
    let addresses = [("hub".into(), modem.to_string())].into();
    ship.folder.save_settings(&Settings { addresses, ..ship.folder.settings().unwrap() }).unwrap();
    ship.start().await;
    ship.shows("one").await;
    ship.append("2", " two").await.unwrap();
    hub.shows("one two").await;
    // They differ while a datagram is on its way.
    until("all three counts are the same", async || {
        let Fleet { links, traffic, .. } = ship.client().get("/v1/fleet").await.unwrap();
        let (link, on_the_link) = (links.first()?, *counted.lock().unwrap());
        let shown = [[link.sent_bytes, link.received_bytes], [traffic.sent_bytes, traffic.received_bytes]];
        (shown == [on_the_link; 2]).then_some(())
    })
    .await;
}
