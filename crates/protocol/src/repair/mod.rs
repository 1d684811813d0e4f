//! Going on after data is lost: from this peer's disk (`startup`, `salvage`, `audit`), or from every disk in the fleet (`give_up`,
//! `write_off`, `piece_together`), unless one turns up after all (`homecoming`, `survivor`, `differing`).
//!
//! It guarantees that every change which can still be read is journalled, stranded or handed to the user as text, that no
//! neighbour takes what is left for the whole, and that each loss is [reported](crate::reports::Losses).

mod audit;
mod differing;
mod give_up;
mod homecoming;
mod lost_history;
mod lost_marks;
mod piece_together;
mod revoked;
mod salvage;
mod startup;
mod survivor;
pub mod write_off;

pub use audit::audit;
pub use give_up::{close, make_successor, mend_closed, remains_of};
pub use homecoming::Homecoming;
pub use lost_history::drop_later_bases;
pub use piece_together::{complete, piece_together};
pub use revoked::Revoked;
pub use salvage::{read_journal, readable_changes, readable_reports, readable_text};
pub use startup::load;
