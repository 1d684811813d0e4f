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
//! | `manifest`, `segments` | The parts of a base that has too many markers to be loaded |
//! | `progress`, `stability` | How far the ledger is read, and the checkpoints that are held, purged and stable |
//! | `view`, `history` | The cache of open documents, and how each one's text has moved lately |
//! | `preview`, `stranded` | What is shown in place of base and journal |
//! | `streams`, `renumberings` | The ids of this peer's next changes, and those that a claim has changed |
//! | `reorderings` | Notices that text which was shown has changed its order |
//! | `holding` | Which folders are held |
//! | `demand` | Which documents to fetch and send first |
//!
//! [`Documents`] owns them, and lends them to other modules for reading only. What needs several of them is in these files,
//! each of which uses only those before it:
//!
//! | File | Has |
//! |---|---|
//! | `state`, `visible` | Questions, such as which copy a user sees |
//! | `notes` | What others may write down, since it changes no text |
//! | `copies`, `thin`, `display`, `upkeep` | Loading a copy, whole or thin, keeping its view in step, and evicting or purging that |
//! | `chapters` | What a compaction or a new base does to the text, for its history |
//! | `changes`, `base`, `segmenting` | Journalling and compacting |
//! | `transition`, `replace`, `replacements` | The ways in which one copy takes another's place, the one function that does it, and its uses |
//! | `checkpoints`, `folders`, `loading` | Following the ledger, joining and dropping folders, and the steps of a start |

mod base;
mod catalog;
mod changes;
mod chapters;
mod checkpoints;
mod copies;
mod dates;
mod demand;
mod digest;
mod display;
mod eviction;
pub mod folders;
mod history;
mod holding;
mod invariants;
mod inventory;
pub mod journal;
mod loading;
mod manifest;
mod notes;
mod own_changes;
pub mod packing;
mod preparation;
mod preparing;
mod presence;
pub mod preview;
mod progress;
mod recording;
mod renumberings;
mod reorderings;
mod replace;
mod replacements;
mod samples;
mod segmenting;
mod segments;
mod stability;
mod state;
pub mod stranded;
mod streams;
mod summaries;
mod thin;
mod transition;
mod upkeep;
mod view;
mod visible;
mod widening;
mod widenings;

pub use base::may_compact;
pub use catalog::{Catalog, Condition, DOCUMENT_SLOTS, Fetch, Measurement, Metadata, StoredMetadata};
#[cfg(test)]
pub use changes::forget_readers;
pub use changes::{Arrival, MAX_TEXT_BYTES, Patches, prefetch};
pub use chapters::{level_of_visible, shown_now, tips_of_visible};
pub use checkpoints::{examine_previews, show_all};
pub use copies::{check_base, check_segment, load_root, with_segments};
pub use digest::{Digest, checkpoints_at_rest, hash_of_base};
pub use display::{forget_quotes, look_at, measure, renew_revisions, shows, with_visible};
pub use history::Shift;
pub use loading::Loading;
pub use manifest::SegmentInfo;
pub use own_changes::OwnChanges;
pub use preparing::{awaits_preparation, review_preparations};
pub use presence::Presence;
pub use progress::Progress;
pub use recording::{by_order, forget_own_changes};
pub use renumberings::Renumberings;
pub use reorderings::Reorderings;
pub use replace::{Replacing, replace_visible};
pub use replacements::{
    do_without_base, drop_closed, drop_written_off, erase_if_unwritten, put_base, put_preview, put_segments,
    release_old_copy,
};
pub use samples::Sample;
pub use segmenting::{Staged, lend_segments, needs_segments, stage_after};
pub use segments::{Segments, ThinCopy, Unlisted, readable_base, text_beyond_damage, text_of_segments};
pub use state::Documents;
pub use summaries::{Loan, Summaries};
pub use thin::{fleet_copy_for_stranded, fleet_copy_keeping, has_many_deletes, seen_at, thin_copy_at};
pub use transition::Transition;
pub use upkeep::{purge_view, review_views};
pub use view::VIEW_IDLE_AFTER;
pub use visible::Visible;
pub use widening::{advance_widenings, anchors_in_doubt, begin_widening, is_widening, widen_view_for};
pub use widenings::Ticket;
