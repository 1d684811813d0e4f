//! A sequence CRDT that gives its memory back. `docs/text.md` explains how.
//!
//! ```
//! use driftline_text::{Document, Id, StreamId, Version};
//!
//! let id = |counter| Id { stream: StreamId(7), counter };
//! let (mut base, mut vessel) = (Document::new(), Document::new());
//! let edits = [base.insert(id(0), 0, "wind 40 kn")?, base.delete(id(10), 4, 3)?];
//! for edit in &edits {
//!     vessel.apply(edit)?;
//! }
//! assert_eq!((vessel.text().as_str(), vessel.markers()), ("wind kn", 3));
//!
//! // Once everyone has both edits, nothing can name the deleted characters any more.
//! vessel.purge(&edits.iter().map(|edit| edit.span()).collect::<Version>());
//! assert_eq!(vessel.markers(), 0);
//! # Ok::<(), driftline_text::Error>(())
//! ```

mod best_effort;
mod bytes;
pub mod coding;
mod compare;
mod delta;
mod document;
mod edit;
mod error;
mod fingerprint;
mod id;
mod local;
mod outline;
mod pieces;
mod purge;
mod reanchor;
mod remote;
mod rename;
mod rivals;
mod runs;
mod sequence;
mod snapshot;
mod span_map;
mod survivors;
mod thin;
mod utf8;
mod version;
mod wire;
mod withdraw;

pub use document::Document;
pub use edit::{Edit, Splice};
pub use error::Error;
pub use id::{Id, Span, StreamId};
pub use purge::PurgeCursor;
pub use reanchor::{Carrying, Outcome};
pub use rename::Renaming;
pub use rivals::{OwnSide, Rivals};
pub use version::Version;
pub use withdraw::Undo;
