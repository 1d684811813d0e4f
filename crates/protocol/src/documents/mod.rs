//! The documents that a peer holds.
//!
//! A document is a *base*, which holds exactly the edits of some checkpoint's cut and so can never die, and a *journal*
//! of later changes. Both live in the store. A *view* of the two together is built when someone asks, and is only a
//! cache. For a time a user may be shown something else: a *preview* that has come ahead of its base, or the *old copy*
//! on which stranded changes were made.
//!
//! This module guarantees that a view always shows what the store holds, and that every change to a view gets a new
//! revision and reaches its watchers. It decides nothing about when: cleanup, recovery and catching up call it.
//!
//! The files come in two layers. Each of the first has one type, which owns one kind of state:
//!
//! | File | Owns |
//! |---|---|
//! | `catalog`, `dates` | Each document's name and condition, what is known of its base, and when it was edited |
//! | `journal`, `inventory` | The changes since each base, and the set of all ids held |
//! | `progress`, `stability` | How far the ledger is read, and the checkpoints that are held, purged and stable |
//! | `view`, `history` | The cache of open documents, and how each one's text has moved lately |
//! | `preview`, `stranded` | What is shown in place of base and journal |
//! | `streams`, `renames` | The ids of this peer's next changes, and those that a claim has changed |
//! | `reorderings` | Notices that text which was shown has changed its order |
//! | `demand` | Which documents to fetch and send first |
//!
//! [`Documents`] is those together. What needs several of them is in `state` (questions), `copies` (loading),
//! `display` (views), `replace` (another visible copy), `changes` (journalling), `base` (compacting) and `checkpoints`,
//! each using only those before it.

mod base;
mod catalog;
mod changes;
mod checkpoints;
mod copies;
mod dates;
mod demand;
mod digest;
mod display;
mod history;
mod invariants;
mod inventory;
pub mod journal;
pub mod preview;
mod progress;
mod renames;
mod reorderings;
mod replace;
mod samples;
mod stability;
mod state;
pub mod stranded;
mod streams;
mod view;

pub use catalog::{BaseInfo, Catalog, Condition, DOCUMENT_SLOTS, Fetch, Measurement, Metadata, StoredMetadata};
pub use changes::{Arrival, Patches};
pub use digest::{Digest, checkpoints_at_rest, hash_of_base};
pub use display::{look_at, renew_revisions, shows, with_visible};
pub use history::Shift;
pub use progress::Progress;
pub use renames::Renames;
pub use reorderings::Reorderings;
pub use replace::{replace_ground, replace_visible};
pub use samples::Sample;
pub use state::{Documents, Visible};
pub use view::VIEW_IDLE_AFTER;
