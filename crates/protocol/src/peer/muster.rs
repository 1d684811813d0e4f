//! Asking to return for a whole crew at once.
//!
//! Each admission costs every peer of the fleet a reading of the ledger, and has the others wait for the next. So a peer that reads of
//! its removal passes that on to its shipmates, and gives them a moment to answer before it asks for all. A link alone is no answer:
//! to admit a laptop that has just died would hold up cleanup until it was removed again.

use crate::identity::PeerId;
use crate::ledger::{Roster, Standing};
use crate::replication::{Replication, admission};
use crate::time::Time;
use std::time::Duration;

/// For a shipmate to store the ledger, and to link again as one of a removed crew.
const ANSWERS_WITHIN: Duration = Duration::from_millis(250);

pub(super) struct Muster {
    awaited: Vec<PeerId>,
    pub(super) present: Vec<PeerId>,
    pub(super) ends_at: Time,
}

impl Muster {
    /// For a roster that has just removed this peer. None if it has removed none of the children at this site.
    pub(super) fn begin(now: Time, lag: Duration, roster: &Roster, links: &Replication) -> Option<Muster> {
        let children = links.iter().filter(|link| link.local && !link.upward);
        let removed =
            children.filter_map(|link| roster.by_key(&link.key)).filter(|it| it.standing == Standing::Removed);
        let awaited = Vec::from_iter(removed.map(|it| it.id).take(admission::MOST_OF_A_CREW));
        (!awaited.is_empty()).then(|| Muster { awaited, present: Vec::new(), ends_at: now + ANSWERS_WITHIN + lag })
    }

    /// That shipmate has read of its own removal.
    pub(super) fn hear_answer(&mut self, mate: PeerId) {
        self.present.extend(self.awaited.extract_if(.., |it| *it == mate));
    }

    /// Whether none is missing, or the time is up.
    pub(super) fn is_over(&self, now: Time) -> bool {
        self.awaited.is_empty() || now >= self.ends_at
    }
}
