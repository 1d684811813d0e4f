//! What the checker has seen in a peer counts only once it is on that peer's disk. A crash takes the rest away.

use super::Host;
use driftline_protocol::readable_changes;
use driftline_protocol::store::{Mark, MemoryDisk, Store, Urgency};
use driftline_protocol::time::Time;
use driftline_text::Version;
use std::sync::Arc;

/// Each is named for the call of the [`Record`](crate::check::Record) that it waits to make.
pub enum Sighting {
    Entrust(Arc<Version>),
    Holds(Time, Arc<Version>),
    Arrived(Time, Version),
}

/// The changes that a start after a power cut could read.
fn synced_changes(disk: &MemoryDisk) -> Version {
    let Ok(mut store) = Store::open(Box::new(disk.fork())) else { return Version::default() };
    readable_changes(&mut store).into_iter().map(|(_, change)| change.span()).collect()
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

    /// For a peer that dies. One poll can sync, tell a neighbour so, and then write more, and its sightings wait for the end
    /// of that. So the synced part of the disk is read, and what it has of them has arrived.
    pub(super) fn record_what_was_synced(&mut self) {
        let mut synced = None;
        for (_, sighting) in std::mem::take(&mut self.unsynced) {
            let (since, ids) = match &sighting {
                Sighting::Entrust(_) => continue,
                Sighting::Holds(since, have) => (*since, &**have),
                Sighting::Arrived(since, ids) => (*since, ids),
            };
            if !self.record.has_had(ids) {
                let synced = synced.get_or_insert_with(|| synced_changes(&self.disk));
                self.record.arrived(since, &synced.intersection(ids));
            }
        }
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
