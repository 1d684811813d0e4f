//! Sparing a link the old streams of a cut, which are nearly always the same at both ends.
//!
//! Ahead of a cut that has many streams which its channel has not carried, the sender **names** those: it gives the digests
//! of a few ranges of streams. The receiver looks for each range in its own cuts, and usually finds them all, at no cost in
//! time. Otherwise it asks, and is sent either the names of smaller ranges or the streams themselves. Meanwhile it hears
//! nothing else on that link. What takes long to come goes into its archive, so any neighbour can go on from there.
//!
//! Requests and answers depend on no other message, and overtake those that wait to be heard. So both ends can ask at once.

mod fetch;
mod offers;
pub mod talk;

pub use fetch::Fetch;
pub use offers::{Offers, may_be_long};
