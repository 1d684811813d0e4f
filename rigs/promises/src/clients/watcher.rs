//! Writes down a peer's status, its roster's history and its reports, whenever they change.

use crate::fleet::Peer;
use crate::layout::{DOCS, HEAVY_DOC};
use crate::padding::{unpad, unpad_count};
use crate::record::{Report, Status};
use serde_json::json;

pub struct Watcher<'a> {
    peer: &'a Peer,
    last: Option<Status>,
    has_provisional_reports: bool,
}

impl<'a> Watcher<'a> {
    pub fn new(peer: &'a Peer) -> Self {
        Watcher { peer, last: None, has_provisional_reports: false }
    }

    /// Returns None if the peer did not answer.
    pub fn look(&mut self) -> Option<()> {
        self.peer.check_alive();
        let _disk = self.peer.disk.read().unwrap();
        let (peer, api) = (self.peer, &self.peer.api);
        let last = self.last.take();
        let got = self.peer.status()?;
        if last.as_ref() != Some(&got) {
            peer.note("status", json!({"body": got}));
        }
        if got.reorderings != last.as_ref().map_or(0, |last| last.reorderings) {
            peer.note("reorderings", json!({"body": peer.get_with_first_names("/v1/reorderings", "doc")?}));
        }
        if got.state != "joining" {
            if last.as_ref().is_none_or(|last| last.epoch != got.epoch) {
                peer.note("fleet", json!({"body": {"history": peer.history()?}}));
            }
            let may_have_settled = |last: &Status| self.has_provisional_reports && last.checkpoint != got.checkpoint;
            if last.is_none_or(|last| last.reports != got.reports || may_have_settled(&last)) {
                let mut reports: Vec<Report> = api.get("/v1/reports").ok()?;
                self.peer.to_first_names(reports.iter_mut().map(|report| &mut report.doc));
                reports.iter_mut().filter(|report| report.doc == DOCS[HEAVY_DOC].0).for_each(unpad_report);
                self.has_provisional_reports = reports.iter().any(|report| report.provisional);
                peer.note("reports", json!({"whole": true, "body": {"new": reports, "gone": []}}));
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
