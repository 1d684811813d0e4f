//! Reading and editing documents for this peer's clients. [`Peer`](crate::Peer) decides first whether they may.
//!
//! It guarantees that an edit takes effect once however often it is retried, and that it lands where its client meant it
//! or is rejected with nothing changed. It keeps no state: views are in [`documents`](crate::documents), and receipts in
//! [`reports`](crate::reports).

mod crossed;
pub mod edit;
mod lines;
mod paste;
pub mod read;
mod rebase;
pub mod restore;
pub mod retry;
mod transcript;
mod unchanged;

pub use transcript::{Reading, Transcript};
