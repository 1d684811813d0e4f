//! Durable state.

mod disk;

pub use disk::{Blob, Disk, DiskError};
