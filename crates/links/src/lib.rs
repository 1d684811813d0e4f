//! The network that Driftline is built for: each site has one thin link to an instant core that stores nothing.
//!
//! [`Fabric`] is the model. It does no I/O and reads no clock, so the simulator drives it on virtual time.
//! [`Emulator`] drives the same model with real UDP packets, for real processes on one host or many.

#![deny(missing_docs)]

mod emulator;
mod fabric;
mod lateness;
mod queue;
mod shard;
mod shared;
mod tcp;
mod trunk;

pub use emulator::Emulator;
pub use fabric::{Fabric, HEADER_BYTES, Hop, LinkSpec, MAX_PAYLOAD_BYTES, PartitionId, Traffic};
pub use lateness::Lateness;
pub use queue::{Queue, USUAL_QUEUE};
pub use shared::Strain;
