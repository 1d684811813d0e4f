//! Ways to a peer other than UDP on IPv4, and what `status` says when there is none.

use crate::station::{Station, fleet, until};
use driftline_node::Settings;
use driftline_node::transport::Carrier;
use std::net::SocketAddr;
use std::process::Command;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// `ada:secret` and `SHIP\ada:p^w@/#`, in Base64.
const CREDENTIALS: [&str; 2] = ["YWRhOnNlY3JldA==", "U0hJUFxhZGE6cF53QC8j"];

/// An HTTP proxy that asks for a password, and alone knows that `hub..invalid` is `hub`. It passes only port 443.
/// No name server is ever asked for a name with an empty label.
async fn proxy(hub: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let serve = move |stream| async move {
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
        let user = CREDENTIALS.iter().position(|it| head.contains(&format!("Proxy-Authorization: Basic {it}\r\n")));
        if user.is_none() {
            return stream.write_all(b"HTTP/1.1 407 Who are you\r\n\r\n").await;
        } else if !head.starts_with("CONNECT hub..invalid:443 ") {
            return stream.write_all(b"HTTP/1.1 403 Not there\r\n\r\n").await;
        }
        let status = if user == Some(0) { 200 } else { 204 };
        stream.write_all(format!("HTTP/1.1 {status} Go on\r\n\r\n").as_bytes()).await?;
        tokio::io::copy_bidirectional(&mut stream, &mut TcpStream::connect(hub).await?).await.map(drop)
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve(stream));
        }
    });
    address
}

/// Prepares a ship that only dials out, and takes `hub` to be at that address.
fn ship(hub: &Station, address: &str, options: &str) -> Station {
    let ship = Station::new("ship");
    let (ticket, Settings { listen, http, .. }) = (hub.says("invite"), &ship.settings);
    ship.says(&format!("join {ticket} --name ship --listen {listen} --http {http} --advertise none {options}"));
    let addresses = [(hub.settings.name.clone(), address.into())].into();
    ship.folder.save_settings(&Settings { addresses, ..ship.folder.settings().unwrap() }).unwrap();
    ship
}

fn with_proxy(url: String) -> impl FnOnce(&mut Command) {
    |command| _ = command.env_clear().env("HTTPS_PROXY", url)
}

async fn says_of_a_try(station: &Station, words: &str) {
    until(words, async || station.says("status").contains(words).then_some(())).await;
}

#[tokio::test]
async fn a_ship_joins_and_syncs_through_the_proxy_that_its_environment_names() {
    let [hub] = fleet(["hub"], "one").await;
    let (proxy, mut ship) = (proxy(hub.settings.listen).await, ship(&hub, "hub..invalid:7701", ""));
    ship.start_with(with_proxy(format!("http://ada:guess@{proxy}"))).await;
    says_of_a_try(&ship, "the environment's proxy wants another user name or password").await;
    says_of_a_try(&ship, "the name cannot be looked up").await;
    assert!(!ship.says("status").contains("guess") && !ship.log().contains("guess"));

    ship.stop();
    ship.start_with(with_proxy(format!("http://ada:secret@{proxy}"))).await;
    ship.shows("one").await;
    let long = format!(" {}", "two ".repeat(50_000));
    ship.append("2", &long).await.unwrap();
    hub.shows(&format!("one{long}")).await;
    let is_tunnel = |it: &driftline::http::attempts::Attempt| it.carrier == Carrier::Tcp && it.outcome == "connected";
    ship.reaches("it says which way it takes", |status| status.attempts.iter().any(is_tunnel)).await;
}

#[tokio::test]
async fn a_ship_that_tunnels_to_an_address_in_its_settings_goes_on_when_the_hub_is_renamed() {
    let [mut hub] = fleet(["hub"], "one").await;
    let (proxy, nowhere) = (proxy(hub.settings.listen).await, Some("nowhere..invalid:7701".to_owned()));
    hub.stop();
    hub.folder.save_settings(&Settings { advertise: nowhere.clone(), ..hub.folder.settings().unwrap() }).unwrap();
    hub.start().await;
    let mut ship = ship(&hub, "hub..invalid:443", &format!("--proxy http://ada:secret@{proxy}"));
    let knows = async |ship: &Station, name: &str| {
        let is_known =
            || ship.folder.contacts().unwrap().peers.iter().any(|it| it.name == name && it.address == nowhere);
        until("the ship knows the hub so", async || is_known().then_some(())).await
    };
    ship.start().await;
    ship.shows("one").await;
    knows(&ship, "hub").await;

    hub.stop();
    hub.folder.save_settings(&Settings { name: "rothera".into(), ..hub.folder.settings().unwrap() }).unwrap();
    hub.start().await;
    knows(&ship, "rothera").await;
    ship.stop();
    ship.start().await;
    ship.append("2", " two").await.unwrap();
    hub.shows("one two").await;
}

#[tokio::test]
async fn a_proxy_in_the_environment_is_used_or_complained_of_and_never_passed_over() {
    let [hub] = fleet(["hub"], "one").await;
    let (proxy, mut ship) = (proxy(hub.settings.listen).await, ship(&hub, "hub..invalid:443", ""));
    ship.start_with(with_proxy(format!("gopher://{proxy}"))).await;
    says_of_a_try(&ship, "the environment's proxy cannot be used").await;
    ship.stop();
    let variables = [("HTTPS_PROXY", String::new()), ("https_proxy", format!(r"http://SHIP\ada:p^w@/#@{proxy}"))];
    ship.start_with(|command| _ = command.env_clear().envs(variables)).await;
    ship.shows("one").await;
}

/// To a parser of URLs, such characters make part of a password look like the proxy's name.
#[tokio::test]
async fn no_part_of_a_password_is_shown_whatever_characters_it_has() {
    let [hub] = fleet(["hub"], "one").await;
    let (proxy, mut ship) = (proxy(hub.settings.listen).await, ship(&hub, "hub..invalid:7701", ""));
    for password in ["open@sesame", "sesame#1", "sesame/2"] {
        ship.start_with(with_proxy(format!("http://localhost:{password}@{proxy}"))).await;
        says_of_a_try(&ship, "proxy").await;
        assert!(!ship.says("status").contains("sesame") && !ship.log().contains("sesame"), "{password}");
        ship.stop();
    }
}

#[tokio::test]
async fn a_proxy_that_leads_to_another_peer_is_found_out() {
    let ([hub], [impostor]) = (fleet(["hub"], "one").await, fleet(["hub"], "two").await);
    let proxy = proxy(impostor.settings.listen).await;
    let mut ship = ship(&hub, "hub..invalid:7701", &format!("--proxy http://ada:secret@{proxy}"));
    ship.start().await;
    says_of_a_try(&ship, "another peer answers there").await;
    says_of_a_try(&ship, "will not connect there").await;
}

#[tokio::test]
async fn status_names_an_address_of_a_family_that_the_peer_does_not_listen_on() {
    let [hub] = fleet(["hub"], "one").await;
    // The ship tries TCP too, so the port must be nobody else's. Without IPv6, every port is nobody's.
    let own = TcpListener::bind("[::1]:0").await;
    let address = own.as_ref().map_or("[::1]:9".into(), |own| own.local_addr().unwrap().to_string());
    let mut ship = ship(&hub, &address, "--proxy none");
    ship.start().await;
    says_of_a_try(&ship, &format!("hub at UDP {address}")).await;
    says_of_a_try(&ship, "this peer listens on IPv4 only").await;
}

#[tokio::test]
async fn strangers_that_hold_tcp_connections_or_send_noise_keep_no_tunnel_out() {
    let [hub] = fleet(["hub"], "one").await;
    let mut strangers = Vec::new();
    for number in 0..300 {
        let mut stranger = TcpStream::connect(hub.settings.listen).await.unwrap();
        let _ = stranger.write_all([&b""[..], b"\x16\x03\x01\x10\x00", b"GET / HTTP/1.1\r\n\r\n"][number % 3]).await;
        strangers.push(stranger);
    }
    assert!(matches!(strangers[0].read(&mut [0]).await, Ok(0) | Err(_)), "the oldest has made room");
    let proxy = proxy(hub.settings.listen).await;
    let mut ship = ship(&hub, "hub..invalid:443", &format!("--proxy http://ada:secret@{proxy}"));
    ship.start().await;
    ship.shows("one").await;
}
