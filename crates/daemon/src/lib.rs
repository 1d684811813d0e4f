//! A Driftline peer: the protocol on a real socket and real files, with its HTTP API and command line.
//!
//! The `engine` drives the protocol's `Peer` over a [`disk`] and a [`transport`]. [`http`] serves clients from it, and the
//! [`cli`] is one of those clients. What a peer needs besides its disk is in its [`Folder`].

pub mod cli;
pub mod client;
mod demo;
pub mod disk;
mod engine;
pub mod folder;
pub mod heap;
pub mod http;
pub mod ids;
pub mod live;
pub mod local;
pub mod problem;
pub mod testimony;
mod ticket;
pub mod transport;

pub use client::Client;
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
