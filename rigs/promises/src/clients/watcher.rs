//! Writes down a peer's status, its roster's history and its reports, whenever they change.

use crate::fleet::Peer;
use crate::layout::{DOCS, HEAVY_DOC};
use crate::padding::{unpad, unpad_count};
use crate::record::{Event, Record, Report, Status};

pub struct Watcher<'a> {
    peer: &'a Peer,
    record: &'a Record,
    last: Option<Status>,
    has_provisional_reports: bool,
}

impl<'a> Watcher<'a> {
    pub fn new(peer: &'a Peer, record: &'a Record) -> Self {
        Watcher { peer, record, last: None, has_provisional_reports: false }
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
        if got.losses > last.as_ref().map_or(0, |last| last.losses) {
            self.record.note(Event::OwnedUp { peer });
        }
        if got.reorderings != last.as_ref().map_or(0, |last| last.reorderings) {
            self.record.note(Event::Reorderings { peer, notices: api.get("/v1/reorderings").ok()? });
        }
        if got.state != "joining" {
            if last.as_ref().is_none_or(|last| last.epoch != got.epoch) {
                self.record.note(Event::History { peer, epochs: self.peer.history()? });
            }
            let may_have_settled = |last: &Status| self.has_provisional_reports && last.checkpoint != got.checkpoint;
            if last.is_none_or(|last| last.reports != got.reports || may_have_settled(&last)) {
                let mut reports: Vec<Report> = api.get("/v1/reports").ok()?;
                reports.retain(|report| !self.peer.has_folders || report.doc != "/names");
                self.peer.to_first_names(reports.iter_mut().map(|report| &mut report.doc));
                reports.iter_mut().filter(|report| report.doc == DOCS[HEAVY_DOC].0).for_each(unpad_report);
                self.has_provisional_reports = reports.iter().any(|report| report.provisional);
                self.record.note(Event::Reports { peer, reports });
            }
        }
        self.last = Some(got);
        Some(())
    }
}

fn unpad_report(report: &mut Report) {
    let place = |count| unpad_count(HEAVY_DOC, count);
    report.text = unpad(HEAVY_DOC, &report.text);
    report.position = report.position.map(place);
    // One stretch may end where the next begins, also inside a block.
    report.stretches.dedup_by(|next, last| {
        last.1 == next.0 && {
            last.1 = next.1;
            true
        }
    });
    report.stretches.iter_mut().for_each(|stretch| *stretch = (place(stretch.0), place(stretch.1)));
}
