//! A split so long that markers pile up ashore, and the crew's text comes home ahead of its keystrokes.

use super::{Nemesis, removals};
use crate::fleet::{Peer, wait_until};
use crate::layout::{CREW, HEAVY_DOC, doc_path};
use crate::record::{Edit, Exit};
use rand::Rng;
use serde_json::Value;
use std::thread::sleep;
use std::time::Duration;

impl Nemesis<'_> {
    /// The crew writes the heavy document by itself for that long. Mostly its link drops again as soon as the shore shows
    /// that, and it may then be removed.
    pub fn tell_of_a_long_split(&mut self, length: Duration) {
        self.await_whole_fleet();
        let (fleet, crew, witness) = (self.fleet, self.crew(), self.operator_outside(&CREW));
        let apart = fleet.set_apart(&crew);
        self.count("long-split", &crew);
        self.linger(20.0..40.0);
        let since = fleet.record.now();
        self.linger(20.0..40.0);
        let is_crews = |edit: &Edit| edit.doc == HEAVY_DOC && crew.contains(&edit.peer);
        let early = fleet.record.last_saved_of(is_crews, since..fleet.record.now());
        sleep(length);
        drop(apart);

        let Some((_, ids)) = early else { return };
        let path = format!("{}/reach?ids={ids}", doc_path(HEAVY_DOC));
        let is_shown = || witness.api.get::<Value>(&path).is_ok_and(|got| got["shown"] == true);
        if !wait_until(length, is_shown) || self.rng.random_ratio(1, 4) {
            return;
        }
        let apart = fleet.set_apart(&crew);
        self.linger(5.0..20.0);
        if is_shown() && !holds(witness, &ids) {
            self.count("long-split/cut-with-only-its-text-ashore", &crew);
        }
        self.linger(20.0..200.0);
        if self.rng.random() && removals::ask(fleet, witness, &crew, Exit::Remove) {
            self.outlast_cleanup(witness);
            self.count("long-split/removed", &crew);
            apart.end_owing_reports(&crew);
        }
    }
}

/// Ids are written `STREAM:FIRST:COUNT`.
fn holds(peer: &Peer, ids: &str) -> bool {
    let parse = |ids: &str| {
        let (rest, count) = ids.rsplit_once(':')?;
        let (stream, first) = rest.rsplit_once(':')?;
        let first: u64 = first.parse().ok()?;
        Some((stream.to_owned(), first..first + count.parse::<u64>().ok()?))
    };
    let holdings: Value = peer.api.get("/v1/holdings").unwrap_or_default();
    let mut runs = holdings["ids"].as_array().into_iter().flatten().filter_map(|run| parse(run.as_str()?));
    parse(ids).is_some_and(|(stream, edit)| runs.any(|(other, run)| other == stream && run.contains(&edit.start)))
}
