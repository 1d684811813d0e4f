//! Driftline's fleet protocol. It has no I/O, clock or threads of its own, so the daemon and the simulator run the very
//! same code. `docs/protocol.md` explains it, and why it is safe.

pub mod api;
mod catch_up;
pub mod change;
mod cleanup;
mod clients;
pub mod codec;
pub mod config;
pub mod council;
pub mod counts;
mod documents;
mod env;
#[doc(hidden)]
pub mod fuzzing;
pub mod identity;
mod job;
pub mod ledger;
pub mod network;
mod peer;
mod recovery;
mod repair;
mod replication;
mod reports;
pub mod store;
pub mod time;
pub mod wait;

pub use clients::Transcript;
pub use job::Job;
pub use peer::{Examination, Founding, Inspector, Peer, Salvaged, found};
pub use repair::readable_changes;
