//! Driftline's proving ground. `rigs/lab/README.md` explains it.
//!
//! A [`scenario`] is expanded into a [`timeline`] of faults and a [`load`]. A driver plays those over the [`link`]
//! model, samples [`delay`] along [`paths`], and fills in a [`report`].

pub mod chance;
pub mod check;
pub mod coding;
pub mod delay;
pub mod fleet;
pub mod fuzz;
pub mod heap;
pub mod host;
pub mod link;
pub mod load;
mod past;
pub mod paths;
mod plot;
#[cfg(feature = "real")]
pub mod real;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod timeline;
pub mod trace;
