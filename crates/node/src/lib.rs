//! A Driftline peer that a program can embed: it keeps documents in a folder, and in step with the rest of its fleet.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use driftline_node::{Folder, Node};
//!
//! let node = Node::start(&Folder::new("/var/lib/driftline".as_ref()))?;
//! node.create("weather").await?;
//! node.append("weather", "reading 1", "wind 40 kn\n").await?;
//! println!("{}", node.read("weather").await?.text);
//! # Ok(())
//! # }
//! ```
//!
//! A peer's [`Folder`] comes from [`found_fleet`] or [`Folder::join`], or from `driftline init` or `driftline join`.
//! `examples/two_peers.rs` shows it all. Most programs need only [`Node`] and what is named beside it.
//!
//! The modules are what the `driftline` program builds on: the [`engine`] drives the protocol's `Peer` over a [`disk`]
//! and a QUIC transport.

#![deny(missing_docs)]

pub mod bill;
pub mod chronicle;
pub mod disk;
pub mod engine;
mod files;
pub mod folder;
pub mod heap;
pub mod ids;
pub mod live;
mod node;
pub mod passage;
pub mod platform;
pub mod problem;
pub mod schema;
pub mod ticket;
// These two are public only for the tests and the lab.
#[doc(hidden)]
pub mod observation_log;
#[doc(hidden)]
pub mod transport;
mod upgrade;

pub use driftline_protocol::ledger::Policy;
pub use folder::{Folder, Settings, found_fleet};
pub use ids::{Ids, Patch, RevisionTag, RunTag};
pub use live::FromPeer;
pub use node::{Node, Text, Watch};
pub use problem::{Code, Problem};
pub use ticket::Ticket;
pub use transport::WIRE_FORMAT;

use std::time::{Duration, SystemTime};

/// The machine's wall clock.
pub fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// From the operating system, and fit for secrets.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

/// In lower case.
pub fn hex(bytes: &[u8]) -> String {
    data_encoding::HEXLOWER.encode(bytes)
}
