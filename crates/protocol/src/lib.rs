//! Driftline's fleet protocol. It has no I/O, clock or threads of its own, so the daemon and the simulator run the very
//! same code. `docs/protocol.md` explains it, and why it is safe.

pub mod api;
pub mod change;
mod chore;
pub mod codec;
pub mod config;
pub mod council;
pub mod counts;
#[doc(hidden)]
pub mod fuzzing;
pub mod identity;
pub mod ledger;
mod library;
pub mod network;
mod peer;
mod replication;
pub mod store;
pub mod time;
pub mod wait;

pub use chore::Chore;
pub use library::{Examination, Salvaged, Transcript, readable_changes};
pub use peer::{Founding, Inspector, Peer, found};
