//! Warning a neighbour that more is on its way than it can see.
//!
//! A feed says what it owes, but a change that is queued or on its way is no debt, however long it takes. This warning goes
//! ahead of such a backlog, so that no text is called fresh meanwhile.

use super::low_priority::{LowPriorityQueue, Place};
use crate::time::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Whatever is in transit for this long is a backlog, however small it is.
pub(super) const LONGEST_TRANSIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Documents whose changes are queued for the receiver, by the sender or by those above it.
    pub documents: u32,
    /// One that the receiver wants may be among them.
    pub has_wanted: bool,
    /// The sender is itself waiting for a backlog from another branch of the tree.
    pub elsewhere: bool,
    /// The site's metered link may be [holding back](super::held_back) edits. They are no backlog: none is on its way.
    pub held_back: bool,
}

/// The sending end.
#[derive(Default)]
pub struct BacklogWarning {
    /// The documents that this link's own queue holds, while that is over a second long.
    pub queued: u32,
    /// One that the neighbour wants may be among them.
    pub has_wanted: bool,
    /// The warning stands until the low-priority queue has arrived so far.
    pub until: Place,
    /// What this peer's other neighbours have warned it of.
    pub relayed: Backlog,
    /// Where the low-priority queue ended at some moment, until that has arrived.
    timed: Option<(Place, Time)>,
    told: Backlog,
}

impl BacklogWarning {
    /// Whether something in the queue has been on its way for too long.
    pub fn is_late(&mut self, now: Time, queue: &LowPriorityQueue) -> bool {
        if self.timed.is_none_or(|(place, _)| queue.has_arrived(place) || place > queue.end()) {
            self.timed = Some((queue.end(), now));
        }
        self.timed.is_some_and(|(_, since)| now - since > LONGEST_TRANSIT)
    }

    pub fn news(&mut self) -> Option<Backlog> {
        let backlog = Backlog {
            documents: self.queued.saturating_add(self.relayed.documents),
            has_wanted: self.relayed.has_wanted || (self.queued > 0 && self.has_wanted),
            ..self.relayed
        };
        (std::mem::replace(&mut self.told, backlog) != backlog).then_some(backlog)
    }
}
