//! What the checker has seen in a peer counts only once it is on that peer's disk. A crash takes the rest away.

use super::Host;
use driftline_protocol::store::{Mark, Urgency};
use driftline_protocol::time::Time;
use driftline_text::Version;
use std::sync::Arc;

/// Each is named for the call of the [`Record`](crate::check::Record) that it waits to make.
pub enum Sighting {
    Entrust(Arc<Version>),
    Holds(Time, Arc<Version>),
    Arrived(Time, Version),
}

impl Host {
    /// The end of all that the peer has written. None if it is not running.
    pub fn mark(&mut self, urgency: Urgency) -> Option<Mark> {
        self.peer.as_mut().map(|peer| peer.space().syncs().hurry(urgency))
    }

    pub fn is_durable(&mut self, mark: Mark) -> bool {
        self.peer.as_mut().is_some_and(|peer| mark <= peer.space().syncs().durable())
    }

    pub fn record_once_durable(&mut self, sighting: Sighting) {
        let mark = self.mark(Urgency::Relayed);
        self.unsynced.extend(mark.map(|mark| (mark, sighting)));
        self.record_what_is_durable();
    }

    pub(super) fn record_what_is_durable(&mut self) {
        let Some(durable) = self.peer.as_mut().map(|peer| peer.space().syncs().durable()) else { return };
        while let Some((_, sighting)) = self.unsynced.pop_front_if(|(mark, _)| *mark <= durable) {
            match sighting {
                Sighting::Entrust(have) => self.record.entrust(&have),
                Sighting::Holds(since, have) => self.record.holds(since, &have),
                Sighting::Arrived(since, ids) => self.record.arrived(since, &ids),
            }
        }
    }
}
