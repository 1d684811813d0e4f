//! What this peer has told its clients about their edits, and what it must still tell them.
//!
//! It guarantees that no saved edit changes its place or is lost in silence. There are three kinds of record, all on disk:
//!
//! - a *receipt* says that a client's edit was saved, so that a retry takes effect once. Its *stub* goes to every peer;
//! - a *report* says what became of an edit that the fleet lacked after a removal or a restore;
//! - a *loss* says what damage to the disk has cost.
//!
//! An edit that needs a report becomes one of the `cases`. In `looks`, the one function of `judge` holds its receipt against
//! the fleet's copy, until a cut has the edit. Who carried it, and how often, does not matter.

mod absence;
mod aliases;
mod cases;
mod company;
mod dropped;
mod excerpts;
mod given_up;
mod judge;
mod kept;
mod listen;
mod log;
mod looks;
mod losses;
pub mod place;
mod quiet;
mod quotes;
mod receipts;
mod refusals;
mod retries;
mod rivalled;
mod run;
mod state;
mod stubs;
mod written_off;

pub use cases::Case;
pub use dropped::{DroppedEdits, DroppedList};
pub use judge::is_undone;
pub use log::{Entry as ReportEntry, ReportCount, SLOT as REPORTS_SLOT};
pub use losses::Losses;
pub use receipts::Receipt;
pub use retries::FirstTry;
pub use rivalled::Rivalled;
pub use state::Reports;
pub use stubs::Stubs;
