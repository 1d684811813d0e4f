//! Strangers and greedy clients cannot stop a peer.

use crate::api::Socket;
use crate::station::{Station, fleet};
use driftline_node::transport::{Event, Listing, Secret, Transport, WIRE_FORMAT};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::time::{Duration, Instant};
use tungstenite::Message;

/// Sends bytes as they are, and returns all of the answer.
fn raw(station: &Station, request: &[u8]) -> String {
    let mut stream = TcpStream::connect(station.settings.http).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let mut answer = Vec::new();
    // The peer may hang up on a request that it has seen enough of.
    let _ = (stream.write_all(request), stream.read_to_end(&mut answer));
    String::from_utf8_lossy(&answer).into()
}

pub fn http(station: &Station, line: &str, headers: &str, body: &[u8]) -> String {
    let head = format!("{line} HTTP/1.1\r\n{headers}connection: close\r\ncontent-length: {}\r\n\r\n", body.len());
    raw(station, &[head.as_bytes(), body].concat())
}

#[track_caller]
fn assert_problem(answer: &str, code: &str) {
    let (head, body) = answer.split_once("\r\n\r\n").expect("an answer");
    let problem: Value = serde_json::from_str(body).expect(answer);
    assert!(
        head.contains("application/problem+json") && head.contains(&format!(" {} ", problem["status"])),
        "{answer}"
    );
    assert!(problem["code"] == code && problem["detail"] != "", "{answer} is not {code}");
}

/// All that hostile input must leave as it was.
async fn state(station: &Station) -> impl PartialEq + std::fmt::Debug + use<> {
    let (status, log) = (station.status().await, station.read("log").await.unwrap());
    assert!(!station.log().contains("panicked"));
    (status.epoch, status.documents, status.state, status.problem, log.text)
}

#[tokio::test]
async fn other_users_and_other_web_pages_are_kept_out() {
    let [ada] = fleet(["ada"], "secret").await;
    let token = format!("authorization: Bearer {}\r\n", ada.client().token);
    for path in ["/v1/docs/log", "/v1/docs/log/live", "/v1/live", "/v1/status", "/v1/openapi.json", "/metrics"] {
        for (headers, code) in [
            ("host: localhost\r\n".into(), "unauthorized"),
            ("host: localhost\r\nauthorization: Bearer \r\nsec-websocket-protocol: bearer.\r\n".into(), "unauthorized"),
            (format!("host: localhost\r\n{}", token.replace("Bearer ", "Bearer 0")), "unauthorized"),
            (format!("host: rebound.example\r\n{token}"), "bad-host"),
            (format!("host: 127.0.0.1.example\r\n{token}"), "bad-host"),
            (format!("host: localhost:1\r\norigin: http://localhost:2\r\n{token}"), "bad-origin"),
            (format!("host: localhost\r\norigin: null\r\n{token}"), "bad-origin"),
        ] {
            assert_problem(&http(&ada, &format!("GET {path}"), &headers, b""), code);
        }
    }
    let own = format!("host: localhost:1\r\norigin: http://localhost:1\r\n{token}");
    assert!(http(&ada, "GET /metrics", &own, b"").contains("\ndriftline_documents 1\n"));
    assert!(http(&ada, "GET /", "host: [::1]:1\r\n", b"").contains("content-security-policy: default-src 'self'"));
    assert_problem(&http(&ada, "GET /../../Cargo.toml", &own, b""), "not-found");
    assert_problem(&http(&ada, "POST /v1/sign-in", "host: localhost\r\n", &[b' '; 2000]), "too-large");
}

#[tokio::test]
async fn malformed_requests_get_a_clear_error_and_change_nothing() {
    let [ada] = fleet(["ada"], "one").await;
    let before = state(&ada).await;
    let headers = format!("host: localhost\r\nauthorization: Bearer {}\r\n", ada.client().token);
    let patched = |patches: &str| format!(r#"{{"id": "x", "patches": [[0, 1, "fine"], {patches}]}}"#);
    let (edit, max) = ("POST /v1/docs/log/edits", u64::MAX);
    for (line, body, code) in [
        (edit, "".into(), "malformed"),
        (edit, "[".repeat(100_000), "malformed"),
        (edit, patched(r#"[-1, 0, "x"]"#), "malformed"),
        (edit, patched(r#"[0.5, 0, "x"]"#), "malformed"),
        (edit, patched(r#"[0, 0, "\ud800"]"#), "malformed"),
        (edit, patched("[0, 0]"), "malformed"),
        (edit, patched(&format!(r#"[{max}, {max}, "x"]"#)), "out-of-range"),
        (edit, patched(&format!(r#"[1, {max}, ""]"#)), "out-of-range"),
        (edit, patched(&format!(r#"[0, 0, "{}"]"#, "x".repeat(31 << 20))), "too-large"),
        (edit, " ".repeat((32 << 20) + 1), "too-large"),
        (edit, r#"{"id": "", "patches": [[0, 0, "x"]]}"#.into(), "bad-id"),
        (edit, r#"{"id": "x", "base": "soon", "patches": []}"#.into(), "malformed"),
        ("POST /v1/docs/nothing/append", r#"{"id": "x", "text": "x"}"#.into(), "no-such-document"),
        ("PUT /v1/docs/%00", "".into(), "bad-name"),
        ("PUT /v1/docs/%ff", "".into(), "malformed"),
        (&format!("PUT /v1/docs/{}", "x".repeat(300)), "".into(), "bad-name"),
        ("PATCH /v1/docs/log", "".into(), "method-not-allowed"),
        ("GET /v1/docs/log/live", "".into(), "malformed"),
        ("GET /v1/docs/log/reach?ids=1", "".into(), "malformed"),
        ("GET /v1/search", "".into(), "malformed"),
        ("GET /v2", "".into(), "not-found"),
        ("PUT /v1/clock", r#"{"offset_seconds": 1}"#.into(), "not-found"),
        ("POST /v1/fleet/remove", r#"{"names": ["ada"], "previw": true}"#.into(), "malformed"),
        ("POST /v1/fleet/remove", r#"{"names": ["ada"]}"#.into(), "denied"),
        ("PUT /v1/fleet/policy", r#"{"warn_after_seconds": 0}"#.into(), "denied"),
    ] {
        assert_problem(&http(&ada, line, &headers, body.as_bytes()), code);
    }
    assert!(
        http(&ada, &format!("GET /v1/docs/log/reach?ids=1:{max}:{max}"), &headers, b"").contains(r#""shown":false"#)
    );
    assert!(raw(&ada, b"\x16\x03\x01 not HTTP\r\n\r\n").starts_with("HTTP/1.1 400"));

    let mut socket = Socket::open(&ada, "/v1/live");
    for message in ["", "{}", r#"{"type": "watch"}"#, r#"{"type": "edit", "doc": "log", "id": 3}"#] {
        socket.0.send(Message::text(message)).unwrap();
        assert_eq!(socket.next("error")["code"], "malformed");
    }
    socket.send(json!({"type": "edit", "doc": "log", "id": "x", "patches": [[9, 0, "x"]]}));
    assert_eq!(socket.next("error")["id"], "x");
    socket.0.get_mut().write_all(&[0xff; 64]).unwrap();
    assert!(matches!(socket.0.read(), Err(_) | Ok(Message::Close(_))));
    assert_eq!(state(&ada).await, before);
}

/// Plays the holder of `secret`. It sends noise, and the victim's own packets back, a little mangled.
fn babble(victim: &Station, secret: &Secret, rng: &mut SmallRng) -> Vec<Vec<u8>> {
    let (key, socket) = (victim.folder.secret().unwrap().key(), UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    let mut transport = Transport::new(secret, "elsewhere", WIRE_FORMAT, 1.0).unwrap();
    transport
        .set_addresses([(key, Listing { addresses: vec![victim.settings.listen.to_string()], ..Listing::default() })]);
    let (mut heard, mut buffer, mut sent, started) = (Vec::<Vec<u8>>::new(), [0; 2048], 0, Instant::now());
    while sent < 5000 {
        assert!(started.elapsed() < Duration::from_secs(120), "it could not connect");
        for _ in 0..50 {
            let mut packet = heard.last().filter(|_| rng.random()).cloned().unwrap_or_else(|| {
                let (len, top) = (1 << rng.random_range(0..11), 1 << rng.random_range(1..9));
                (0..rng.random_range(1..=len)).map(|_| rng.random_range(0..top) as u8).collect()
            });
            let at = rng.random_range(0..packet.len());
            packet[at] = rng.random();
            transport.send(Instant::now(), key, packet);
            sent += transport.connection_count();
        }
        transport.advance(Instant::now());
        while let Some((to, bytes)) = transport.next_datagram() {
            socket.send_to(&bytes, to.remote).unwrap();
        }
        socket.send_to(&rng.random::<[u8; 1300]>()[..rng.random_range(0..1300)], victim.settings.listen).unwrap();
        for _ in 0..50 {
            let Ok((len, from)) = socket.recv_from(&mut buffer) else { break };
            transport.handle_datagram(Instant::now(), from.into(), &buffer[..len]);
        }
        while let Some(event) = transport.next_event() {
            heard.extend(if let Event::Packet { bytes, .. } = event { Some(bytes.into()) } else { None });
        }
    }
    heard
}

#[tokio::test]
async fn malformed_packets_from_a_stranger_or_a_member_change_nothing() {
    let [ada, mut bo] = fleet(["ada", "bo"], "secret").await;
    let (before, rng) = (state(&ada).await, &mut SmallRng::seed_from_u64(5));
    let heard = babble(&ada, &Secret([9; 32]), rng).concat();
    assert!(!heard.windows(6).any(|bytes| bytes == b"secret"));
    bo.kill();
    babble(&ada, &bo.folder.secret().unwrap(), rng);
    assert_eq!(state(&ada).await, before);
    bo.start().await;
    bo.append("2", "s").await.unwrap();
    ada.shows("secrets").await;
}

#[tokio::test]
async fn a_flood_of_unfinished_requests_neither_locks_the_owner_out_nor_closes_its_sockets() {
    let [ada] = fleet(["ada"], "one").await;
    let mut socket = Socket::open(&ada, "/v1/docs/log/live");
    socket.next("text");
    let knock = |_| {
        let mut stream = TcpStream::connect(ada.settings.http).unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\nGET").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let mut flood: Vec<_> = (0..600).map(knock).collect();
    ada.append("2", " two").await.unwrap();
    assert_eq!(socket.next("change")["id"], "2");
    flood[0].set_nonblocking(true).unwrap();
    let is_open = flood[0].read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    assert!(!is_open, "the oldest has given way");
}
