//! Conflicts: passages that people changed while they were apart.
//!
//! Merging keeps every character, so "45" made "55" at sea and "48" ashore reads "58". An author who may be out of date
//! therefore writes down how the passage should read. That is a *seal*, and it travels as a line of the document's hidden
//! companion. Every reader holds the seals against the text, and those that are broken are the conflicts.
//!
//! If two edits cross, either both are prompt, which is live typing, or one of them is sealed. And whoever has seen a seal
//! removes it before editing under it. So a seal is broken just when its passage has met an edit from someone who was apart.
//! `docs/conflicts.md` has the rules.

mod afterwards;
mod answers;
mod author;
mod brought;
mod budget;
mod calendar;
mod changed;
mod choices;
mod conflicts;
mod copies;
mod crossing;
mod cuts;
mod delivered;
mod describing;
mod disputes;
mod dormant;
mod early;
mod entering;
mod entries;
mod erasing;
mod fences;
mod fencing;
mod holding;
mod index;
mod kept;
mod known;
mod latest;
mod letters;
mod line;
mod marks;
mod meeting;
mod moves;
mod nearby;
mod neighbours;
mod notes;
mod pairs;
mod passage;
mod pending;
mod proof;
mod published;
mod put_back;
mod quotes;
mod reader;
mod reopening;
mod retyping;
mod review;
mod routine;
mod seal;
mod sealing;
mod searching;
mod sections;
mod sentences;
mod settling;
mod since;
mod sittings;
mod sketch;
mod stand_in;
mod state;
mod strays;
mod successor;
mod suspects;
#[cfg(test)]
mod tests;
mod text;
mod twins;
mod undisputed;
mod verdicts;
mod wording;

pub use author::{Intent, Issuer};
pub use brought::{Original, mark_crossings};
pub use describing::Survey;
pub use erasing::forget_deleted_text;
pub use holding::Audience;
pub use kept::UNCUT;
pub use marks::{mark_again, marks_in};
pub use meeting::{Meeting, Piece, Sight, meetings};
pub use pending::{Contact, TYPING_PAUSE};
pub use published::{Editor, companion, rewrite};
pub use reader::{Settlement, sealed_docs};
pub use sections::are_one_section;
pub use state::Seals;
pub use successor::carry_over;
pub use text::ends_word;
