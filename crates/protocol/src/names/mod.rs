//! What each document is called, and whether it is in the trash.
//!
//! One [hidden](crate::hidden) document has a line for each document that has been renamed, trashed or restored. Any other
//! is live, under its first name. To change that, a peer deletes the document's lines and appends one, so two lines for one
//! document mean that their authors were apart. A document that is given up passes its name and lines to its successor.
//!
//! It guarantees that peers which have the same lines, documents and ledger show the same names, and that no two live
//! documents show one name. No clock decides anything, and folders are only the beginnings of names.
//!
//! | File | Has |
//! |---|---|
//! | `entry` | One line |
//! | `spelling` | Which names are the same, which look alike, and which may be new |
//! | `table` | The names, as a pure function of lines, documents and closings |
//! | `state` | That table, kept up to date |
//! | `filing` | What a rename, a trashing, a restoration or an emptying does to the lines |
//! | `folder_moves` | Where a folder has gone that was renamed as a whole |
//! | `trash` | What is in the trash, and how its text goes in the end |
//! | `rescue` | Handing back the text of a document that was emptied while this peer worked on it |
//! | `carried` | The renames and trashings of a fork's other side |
//! | `collisions` | What people who were apart have left for someone to settle |

mod carried;
pub mod collisions;
mod entry;
pub mod filing;
mod folder_moves;
pub mod rescue;
mod spelling;
mod state;
mod table;
pub mod trash;
mod trash_contents;

pub use carried::filings_in;
pub use entry::wording_of;
pub use spelling::{check_form, with_suffix};
pub use state::Names;
pub use trash_contents::TrashContents;
