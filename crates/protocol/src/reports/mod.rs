//! What this peer has told its clients about their edits, and what it must still tell them.
//!
//! It guarantees that no saved edit changes its place or is lost in silence. There are three kinds of record, all on disk:
//!
//! - a *receipt* says that a client's edit was saved, so that a retry takes effect once. Its *stub* goes to every peer;
//! - a *report* says what became of an edit that the fleet lacked after a removal or a restore;
//! - a *loss* says what damage to the disk has cost.
//!
//! A report comes about in one of two ways. `stranded` makes it for a change that died, when [`recovery`](crate::recovery)
//! lets go of that. `survivors` makes it for one that never died. Both find the outcome with `judge`,
//! and `survivors` takes the last look at either kind.

mod absence;
mod given_up;
mod judge;
mod lapse;
mod log;
mod losses;
mod outcomes;
mod quiet;
mod receipts;
mod retries;
mod rivalled;
mod run;
mod state;
mod stranded;
mod stubs;
mod survivors;
mod unreported;
mod written_off;

pub use judge::add_followers;
pub use log::{Entry as ReportEntry, ReportCount, SLOT as REPORTS_SLOT};
pub use losses::Losses;
pub use receipts::{Ground, Receipt};
pub use retries::FirstTry;
pub use rivalled::Redo;
pub use state::Reports;
pub use stranded::Restored;
pub use stubs::{RequestHash, Stub};
