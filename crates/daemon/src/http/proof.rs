//! How a client learns that it is talking to the peer, before it shows the token.
//!
//! While a peer is stopped, any user of the machine can take its port. So each connection begins with a random
//! challenge, which only a holder of the token can answer. The answer covers both ends of the connection, so an
//! impostor cannot fetch it from the peer over a connection of its own.

use axum::http::HeaderName;
use driftline_node::{hex, random};
use std::io;
use std::net::SocketAddr;
use subtle::ConstantTimeEq;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub(super) const CHALLENGE: HeaderName = HeaderName::from_static("driftline-challenge");
pub(super) const PROOF: HeaderName = HeaderName::from_static("driftline-proof");
const MAX_ANSWER_BYTES: u64 = 16 << 10;

/// The two ends of a connection. Each request carries them.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub client: SocketAddr,
    pub server: SocketAddr,
}

pub(super) fn proof(token: &str, Ends { client, server }: Ends, challenge: &str) -> String {
    let key = blake3::derive_key("Driftline 2027 proof of the API token", token.as_bytes());
    let [client, server] = [client, server].map(|end| format!("{} {}", end.ip().to_canonical(), end.port()));
    blake3::keyed_hash(&key, format!("{client} {server} {challenge}").as_bytes()).to_string()
}

/// What the other end of a new connection made of a challenge.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The connection is ready for a request.
    KnowsToken,
    /// It turned the connection away unread, as a peer does that has too many.
    Busy,
    Impostor,
}

pub async fn challenge(stream: &mut TcpStream, token: &str) -> io::Result<Verdict> {
    let (address, challenge) = (stream.peer_addr()?, hex(&random::<16>()));
    let ends = Ends { client: stream.local_addr()?, server: address };
    stream
        .write_all(format!("OPTIONS / HTTP/1.1\r\nhost: {address}\r\n{CHALLENGE}: {challenge}\r\n\r\n").as_bytes())
        .await?;
    let (mut answer, mut stream) = (Vec::new(), stream.take(MAX_ANSWER_BYTES));
    while !answer.windows(4).any(|bytes| bytes == b"\r\n\r\n") {
        if stream.read_buf(&mut answer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let expected = format!("{PROOF}: {}", proof(token, ends, &challenge));
    let answer = String::from_utf8_lossy(&answer);
    Ok(match answer.lines().any(|line| line.as_bytes().ct_eq(expected.as_bytes()).into()) {
        true => Verdict::KnowsToken,
        false if answer.starts_with("HTTP/1.1 503 ") => Verdict::Busy,
        false => Verdict::Impostor,
    })
}
