//! How two peers with different wire formats find that out, though neither speaks the other's.
//!
//! A caller offers TLS two protocols: its wire format, and `apart` with its number. If only the second suits the other
//! end, the handshake still proves both keys. That end then closes the connection, with its own number as the code.
//! Every later build must keep to this.
//!
//! The first release knows nothing of it. It refuses a handshake in any other format, and tells its user of another
//! version only if its own is refused.

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// The version of everything on the wire. Peers that differ exchange nothing else.
pub const WIRE_FORMAT: u8 = 22;
/// That of the first release.
pub const FIRST_WIRE_FORMAT: u8 = 14;

const APART: &str = "driftline/apart/";

pub fn offered(wire_format: u8) -> Vec<Vec<u8>> {
    vec![talking(wire_format), apart(wire_format)]
}

/// The protocol that the handshake has settled on.
pub fn agreed(connection: &quinn_proto::Connection) -> Option<Vec<u8>> {
    let data = connection.crypto_session().handshake_data()?;
    data.downcast::<quinn_proto::crypto::rustls::HandshakeData>().ok()?.protocol
}

/// In order of preference.
pub fn accepted(wire_format: u8) -> Vec<Vec<u8>> {
    let others = (0..=u8::MAX).filter(|&other| other.min(wire_format) > FIRST_WIRE_FORMAT);
    [talking(wire_format)].into_iter().chain(others.map(apart)).collect()
}

/// The caller's wire format, if the handshake has found that the two differ.
pub fn callers_if_apart(connection: &quinn_proto::Connection) -> Option<u8> {
    str::from_utf8(&agreed(connection)?).ok()?.strip_prefix(APART)?.parse().ok()
}

fn talking(wire_format: u8) -> Vec<u8> {
    format!("driftline/{wire_format}").into()
}

fn apart(wire_format: u8) -> Vec<u8> {
    format!("{APART}{wire_format}").into()
}

/// Shows each caller this peer's key. Nothing else gets to see what a caller that is refused has offered.
#[derive(Debug)]
pub struct Greeter {
    own: Arc<CertifiedKey>,
    has_met_first_release: AtomicBool,
}

impl Greeter {
    pub fn new(own: Arc<CertifiedKey>) -> Greeter {
        Greeter { own, has_met_first_release: false.into() }
    }

    /// Whether a caller has offered that release's wire format, since this was last asked.
    pub fn take_first_release(&self) -> bool {
        self.has_met_first_release.swap(false, Ordering::Relaxed)
    }
}

impl ResolvesServerCert for Greeter {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let is_first_release = hello.alpn().into_iter().flatten().any(|it| it == talking(FIRST_WIRE_FORMAT));
        self.has_met_first_release.fetch_or(is_first_release, Ordering::Relaxed);
        Some(self.own.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}
