//! Warning a neighbour that more is on its way than it can see.
//!
//! A feed says what it owes, but a change that is queued or on its way is no debt, however long it takes. This warning goes
//! ahead of such a backlog, and is only ever shown to people.

use super::low_priority::Place;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Documents whose changes are queued for the receiver, by the sender or by those above it.
    pub documents: u32,
    /// The sender is itself waiting for a backlog from another branch of the tree.
    pub elsewhere: bool,
}

/// The sending end.
#[derive(Default)]
pub struct BacklogWarning {
    /// The documents that this link's own queue holds, while that is over a second long.
    pub queued: u32,
    /// The warning stands until the low-priority queue has arrived so far.
    pub until: Place,
    /// What this peer's other neighbours have warned it of.
    pub relayed: Backlog,
    told: Backlog,
}

impl BacklogWarning {
    pub fn news(&mut self) -> Option<Backlog> {
        let backlog = Backlog { documents: self.queued.saturating_add(self.relayed.documents), ..self.relayed };
        (std::mem::replace(&mut self.told, backlog) != backlog).then_some(backlog)
    }
}
