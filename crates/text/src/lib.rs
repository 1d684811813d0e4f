//! A sequence CRDT that gives its memory back.

mod edit;
mod id;
mod version;

pub use edit::{Edit, Splice};
pub use id::{Id, Span, StreamId};
pub use version::Version;
