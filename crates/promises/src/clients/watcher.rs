//! Writes down a peer's status, its roster's history and its reports, whenever they change.

use crate::fleet::Peer;
use crate::record::{Event, Record, Status};

pub struct Watcher<'a> {
    peer: &'a Peer,
    record: &'a Record,
    last: Option<Status>,
}

impl<'a> Watcher<'a> {
    pub fn new(peer: &'a Peer, record: &'a Record) -> Self {
        Watcher { peer, record, last: None }
    }

    /// Returns None if the peer did not answer.
    pub fn look(&mut self) -> Option<()> {
        self.peer.check_alive();
        let _disk = self.peer.disk.read().unwrap();
        let (peer, api) = (self.peer.number, &self.peer.api);
        let last = self.last.take();
        let got = self.peer.status()?;
        if last.as_ref() != Some(&got) {
            self.record.note(Event::Status { peer, got: got.clone() });
        }
        if got.state != "joining" {
            if last.as_ref().is_none_or(|last| last.epoch != got.epoch) {
                self.record.note(Event::History { peer, epochs: self.peer.history()? });
            }
            if last.is_none_or(|last| last.reports != got.reports) {
                self.record.note(Event::Reports { peer, reports: api.get("/v1/reports").ok()? });
            }
        }
        self.last = Some(got);
        Some(())
    }
}
