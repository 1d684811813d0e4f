//! How the two ends of a connection find out whether they are at one site.
//!
//! A roster cannot say: it lacks guests and newcomers, and a silent site hears of no move. Nor can an address, since a VPN's are
//! private too. So each end offers TLS a protocol that is named after its site, and they settle on that only if both do.

use super::versions;
use driftline_protocol::identity::Key;

const PREFIX: &[u8] = b"site/";

/// It differs for each peer that is `called`, so that an onlooker cannot follow a site by it.
pub fn protocol(site: &str, called: &Key, wire_format: u8) -> Vec<u8> {
    let hash = blake3::Hasher::new_keyed(&called.0).update(&[wire_format]).update(site.as_bytes()).finalize();
    [PREFIX, &hash.as_bytes()[..8]].concat()
}

/// Whether the other end has named this peer's site as its own.
pub fn is_shared(connection: &quinn_proto::Connection) -> bool {
    versions::agreed(connection).is_some_and(|protocol| protocol.starts_with(PREFIX))
}
