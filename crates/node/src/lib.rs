//! A Driftline peer on a real socket and real files.
//!
//! The [`engine`] drives the protocol's `Peer` over a [`disk`] and a [`transport`]. What a peer needs besides its disk is
//! in its [`Folder`].

pub mod disk;
pub mod engine;
pub mod folder;
pub mod heap;
pub mod ids;
pub mod live;
pub mod problem;
pub mod ticket;
pub mod transport;
pub mod witness_log;

pub use folder::{Folder, Settings, found_fleet};
use std::time::{Duration, SystemTime};

pub fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// From the operating system, and fit for secrets.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

pub fn hex(bytes: &[u8]) -> String {
    data_encoding::HEXLOWER.encode(bytes)
}
