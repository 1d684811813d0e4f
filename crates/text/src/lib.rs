//! A text that many replicas edit at once, and that gives back the memory of what was deleted.
//!
//! It is a sequence CRDT: replicas that have applied the same edits show the same text, in whatever order concurrent
//! edits arrived. The caller gives each edit its ids, and delivers it after those that it names.
//!
//! ```
//! use driftline_text::{Document, Id, StreamId, Version};
//!
//! // Each writer numbers its edits in a stream of its own: one id for each character, and one for each delete.
//! let id = |stream, counter| Id { stream: StreamId(stream), counter };
//! let (mut base, mut vessel) = (Document::new(), Document::new());
//! let first = base.insert(id(1, 0), 0, "wind 40 kn")?;
//! vessel.apply(&first)?;
//!
//! // Out of contact, both edit. Afterwards each applies the other's edit.
//! let ashore = base.delete(id(1, 10), 4, 3)?;
//! let afloat = vessel.insert(id(2, 0), 10, ", rising")?;
//! base.apply(&afloat)?;
//! vessel.apply(&ashore)?;
//! assert_eq!(base.text(), "wind kn, rising");
//! assert_eq!(vessel.text(), base.text());
//!
//! // Each deleted character leaves a marker, since an edit that is still on its way might name it.
//! assert_eq!(vessel.markers(), 3);
//!
//! // Once every writer is known to have the delete, and all that they wrote before has arrived, none can.
//! let stable = Version::from_iter([first.span(), ashore.span(), afloat.span()]);
//! vessel.purge(&stable);
//! assert_eq!(vessel.markers(), 0);
//!
//! let saved = vessel.snapshot();
//! assert_eq!(Document::from_snapshot(&saved[..])?.text(), "wind kn, rising");
//! # Ok::<(), driftline_text::Error>(())
//! ```
//!
//! | To | Call |
//! |---|---|
//! | edit here | [`Document::insert`], [`Document::delete`] |
//! | take an edit from elsewhere | [`Document::apply`] |
//! | forget deleted text | [`Document::purge`] |
//! | save and load | [`Document::snapshot`], [`Document::from_snapshot`] |
//! | catch a replica up without the history | [`Document::delta`], [`Document::with_delta`] |
//! | keep a long history in parts, and read its text without its markers | [`Segment`], [`Document::with_segment`] |
//! | take edits back, and make them again on a newer text | [`Document::withdraw`], [`Document::reanchor`] |
//!
//! `docs/text.md` explains how it works. The order of characters is that of RGA (Roh, Jeon, Kim and Lee, "Replicated
//! abstract data types: Building blocks for collaborative applications", JPDC 2011), where a marker is called a
//! tombstone. When one may go is decided by causal stability (Baquero, Almeida and Shoker, "Pure Operation-Based
//! Replicated Data Types", arXiv:1710.04469).

#![deny(missing_docs)]

mod best_effort;
mod bytes;
pub mod coding;
mod compare;
mod deleters;
mod delta;
mod document;
mod dropped;
mod edit;
mod error;
mod fingerprint;
mod id;
mod intent;
mod local;
mod merge;
mod outline;
mod pieces;
mod purge;
mod reanchor;
mod remote;
mod renumber;
mod reorder;
mod restful;
mod rivals;
mod runs;
mod segment;
mod sequence;
mod snapshot;
mod span_map;
mod survivors;
mod thin;
mod utf8;
mod version;
mod wire;
mod withdraw;
pub mod work;

pub use deleters::{apply_telling, deleters};
pub use delta::ids_in;
pub use document::Document;
pub use edit::{Edit, Splice};
pub use error::Error;
pub use id::{Id, Span, StreamId};
pub use intent::{Foothold, Footings, Intent};
pub use local::{delete_again, has_markers};
pub use purge::PurgeCursor;
pub use reanchor::{Carrying, stretches_around};
pub use remote::for_each_removed_by;
pub use renumber::Renumbering;
pub use reorder::{Swapped, swapped};
pub use restful::Restful;
pub use rivals::Rivals;
pub use runs::last_ids;
pub use segment::Segment;
pub use thin::{characters_in, with_markers_of};
pub use version::{Counters, Pager, SwapFile, Version};
pub use withdraw::Undo;
