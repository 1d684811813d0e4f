//! A peer that nobody hears keeps its late seals pending, so that those which its later edits take over are never published.
//!
//! An absence then leaves one seal for each passage that it has changed, however often that was. They are all published before any
//! text can leave, by a link or in a parcel.
//!
//! A copy of the disk may be the one that delivers the text, so it keeps the held seals. But the original may have delivered it
//! long ago, and a disk need not know that it is a copy. So they wait for the fleet's ledger, and go if a checkpoint has their edits.

use super::early::Early;
use super::pending::{Own, Pending};
use super::seal::Demand;
use crate::time::Time;
use driftline_text::Id;

/// In all documents. Each takes some kilobytes, and a key passes over those of its document. With more, all are published.
pub const MOST_HELD: usize = 2000;

/// How much another peer could have of this one's edits by the end of a poll.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    /// It is away, and no link answers.
    Nobody,
    /// No text leaves until the two ends of a link have read each other's ledger.
    Approaching,
    Listening,
}

/// Holds the seals of words that are due, unless their text may have left when this peer was `last_heard`.
///
/// Lines are not taken over by the edits beside them, so to hold those would spare none.
pub fn hold(pending: &mut Pending, now: Time, last_heard: Time) -> bool {
    let is_due = |own: &&mut Own| own.is_late && own.due <= now && !own.is_published && own.early == Early::No;
    let may_wait =
        |own: &&mut Own| last_heard < own.last_key && matches!(own.seal.demand, Demand::Words | Demand::Inserted);
    pending.seals.iter_mut().filter(is_due).filter(may_wait).map(Own::hold).count() > 0
}

/// Makes the held seals due, and drops those that another life has answered for.
pub fn release(pending: &mut Pending, now: Time, is_cut: impl Fn(Id) -> bool) {
    pending.take(|_, own| own.is_held() && is_cut(own.seal.edit));
    pending.seals.iter_mut().filter(|own| own.is_held()).for_each(|own| own.due = now);
    pending.set_held(false);
}
