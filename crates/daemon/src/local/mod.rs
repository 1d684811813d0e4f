//! Peers as child processes on this machine, for the demo, the lab and the tests. Neither they nor their folders outlive the
//! parent, however it ends: each holds one end of a pipe, and goes when that closes.

mod process;
mod scratch;

pub use process::Process;
pub use scratch::Scratch;
