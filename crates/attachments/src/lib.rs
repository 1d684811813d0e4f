//! Attachments: files that a fleet keeps beside its documents.
//!
//! **The last copy of a listed file never goes, every "safe" is true, and no wrong byte is ever read.** `tests/oracle` holds
//! the code to that sentence under moves, emptyings, late tables, kills, outages, damage and full disks.
//!
//! The core knows nothing of them, and nothing there waits for one. They use two of its general services: a table for each
//! folder, which says what each path holds, and the background channel, on which the bytes cross.
//!
//! | Module | Its one job |
//! |---|---|
//! | [`driver`] | Runs the rest on a real peer and real files. Nothing else does I/O, or reads a clock. |
//! | [`keeper`] | What this peer wants, and the one rule by which it deletes bytes. |
//! | `exchange` | Finding a neighbour that can supply a blob, and moving its ranges. |
//! | [`catalog`] | Paths, rivals and the trash: a pure function of the tables' lines. |
//! | [`store`] | Blobs on a [`store::Disk`], verified whenever they are read or written. |

#![deny(missing_docs)]

mod blob;
pub mod catalog;
pub mod driver;
mod exchange;
pub mod keeper;
pub mod store;

pub use blob::{Blob, MAX_BYTES, RANGE_BYTES};
pub use exchange::Reach;
