//! Bringing dead changes back to life: how the edits of a peer that was removed, or restored from a backup, come home.
//!
//! 1. `withdraw`: a reading of the ledger shows which journalled changes are dead, and takes them out of their journals.
//! 2. `strand`: they are kept with an old copy of their document, which their author goes on seeing and editing.
//! 3. `claims`: one holder asks the council for the sole right to issue them again. `claim_timer` says when, `scope` for
//!    which documents, and `rivals` what is left to another holder.
//! 4. `reissue`: once the document has caught up, it gives each a place on the fleet's copy (`reanchor`) and journals it under its own ids. Every holder
//!    then lets go of its stranded version, and the author gets a [report](crate::reports).
//!
//! It guarantees that a saved change is always in a base, a journal or a stranded list, since each step is one commit. A
//! crash between two of them costs only another claim. [`Recovery::advance`] takes steps 3 and 4.
//!
//! The other files are for when that is not enough: `refresh` and `merge` while the council is silent, and `reconstruct`,
//! `order`, `renumber` and `unfinished` after damage to a disk. `revert` is for a machine that has gone back, memory and all.

mod claim_timer;
mod claims;
mod driver;
mod merge;
mod order;
mod reanchor;
mod reconstruct;
mod redo;
mod refresh;
mod reissue;
mod renumber;
mod revert;
mod rivals;
mod scope;
mod strand;
mod unfinished;
mod withdraw;

pub use claim_timer::Parent;
pub use driver::Recovery;
pub use order::in_causal_order;
pub use reconstruct::{put_back, strand_loose};
pub use redo::Redo;
pub use refresh::refresh_if_outdated;
pub use renumber::read_renumberings;
pub use unfinished::delete_each;
