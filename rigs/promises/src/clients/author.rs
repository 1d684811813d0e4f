//! Makes up edits, and sees each through to an answer as the API's manual asks.

use super::Clients;
use crate::layout::DOCS;
use crate::padding::{pad, pad_count};
use crate::record::{self, DocNo, Edit, Insert, PeerNo, Record};
use driftline_promises::api::Failure;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// How many characters on each side of an insert are written down.
const CONTEXT: usize = 6;

pub struct Author<'a> {
    pub clients: &'a Clients,
    pub record: &'a Record,
    pub rng: SmallRng,
    peer: PeerNo,
    mean_gap: Duration,
    due: Instant,
    /// The last character typed in each document.
    cursors: [Option<char>; DOCS.len()],
    disk: usize,
    pending: Option<Edit>,
    is_in_doubt: bool,
    /// To be sent once more, much later.
    saved: Option<Edit>,
}

impl<'a> Author<'a> {
    pub fn new(clients: &'a Clients, peer: PeerNo, record: &'a Record, mean_gap: Duration, rng: SmallRng) -> Self {
        let (cursors, disk, pending, is_in_doubt, saved) = Default::default();
        Author { clients, record, rng, peer, mean_gap, due: Instant::now(), cursors, disk, pending, is_in_doubt, saved }
    }

    /// An edit's id is only remembered by the disk that saved it, so nothing is retried on another.
    pub fn meet_disk(&mut self, disk: usize) {
        if std::mem::replace(&mut self.disk, disk) != disk {
            (self.pending, self.saved) = (None, None);
        }
    }

    pub fn is_done(&self) -> bool {
        self.clients.are_done.load(Relaxed)
    }

    pub fn time_to_next(&self) -> Duration {
        self.due.saturating_duration_since(Instant::now())
    }

    /// The first documents are the busiest.
    pub fn choose_doc(&mut self, among: usize) -> DocNo {
        self.rng.random_range(0..among).min(self.rng.random_range(0..among + 2))
    }

    pub fn pending(&self) -> Option<&Edit> {
        self.pending.as_ref()
    }

    /// Leaves an edit pending, unless the run is finishing. Returns whether it is a new one.
    pub fn compose(&mut self, doc: DocNo, text: &[char], version: &str) -> bool {
        self.due = Instant::now() + self.mean_gap.mul_f64(self.rng.random_range(0.0..2.0));
        if self.clients.are_finishing.load(Relaxed) {
            return false;
        }
        self.is_in_doubt = false;
        if self.rng.random_ratio(1, 60) && self.saved.is_some() {
            self.pending = self.saved.take();
            return false;
        }
        let id = format!("e{}", self.clients.edits.fetch_add(1, Relaxed));
        let (patches, inserts, deletes, is_invalid) = Default::default();
        let mut edit = Edit { id, peer: self.peer, doc, base: None, patches, inserts, deletes, is_invalid };
        if self.rng.random_ratio(1, 12) {
            self.add_patch(&mut edit, text, text.len(), 0, 3);
        } else {
            edit.base = Some(version.into());
            self.add_patches(&mut edit, text.to_vec());
        }
        self.record.sent(&edit);
        self.pending = Some(edit);
        true
    }

    fn add_patches(&mut self, edit: &mut Edit, mut text: Vec<char>) {
        let usual = DOCS[edit.doc].1;
        let cursor = self.cursors[edit.doc].and_then(|typed| text.iter().position(|&character| character == typed));
        let mut position = match (self.rng.random_range(0..10), cursor) {
            (0..5, Some(cursor)) => cursor + 1,
            (5, _) => self.rng.random_range(0..=text.len().min(2)),
            _ => self.rng.random_range(0..=text.len()),
        };
        loop {
            let longest = if self.rng.random_ratio(1, 25) { usual / 8 + 2 } else { 4 };
            let len = self.rng.random_range(1..=longest);
            let deletes = self.rng.random_bool(if text.len() > usual { 0.7 } else { 0.25 });
            let deleted = if deletes { len.min(position) } else { 0 };
            let inserted = if deleted == 0 || self.rng.random_ratio(1, 6) { len } else { 0 };
            position -= deleted;
            self.add_patch(edit, &text, position, deleted, inserted);
            record::apply(&mut text, &edit.patches[edit.patches.len() - 1..]);
            if position == 0 || !self.rng.random_ratio(1, 8) {
                break;
            }
            position = self.rng.random_range(0..position);
        }
        if self.rng.random_ratio(1, 80) {
            edit.is_invalid = true;
            edit.patches.push((text.len(), 1, String::new()));
        }
    }

    fn add_patch(&mut self, edit: &mut Edit, text: &[char], position: usize, deleted: usize, inserted: usize) {
        let new = self.clients.fresh_text(inserted);
        let (before, after) = (&text[..position], &text[position + deleted..]);
        edit.deletes.extend(&text[position..position + deleted]);
        self.cursors[edit.doc] = new.chars().last().or(before.last().copied());
        if inserted > 0 {
            let left = before[position.saturating_sub(CONTEXT)..].iter().collect();
            edit.inserts.push(Insert { left, text: new.clone(), right: after.iter().take(CONTEXT).collect() });
        }
        edit.patches.push((position, deleted, new));
    }

    /// Takes the answer to the pending edit, which stays pending if that settles nothing.
    pub fn hear(&mut self, reply: Result<Value, Failure>) {
        let Some(edit) = self.pending.take() else { return };
        let id = edit.id.clone();
        match reply {
            Ok(saved) => {
                self.record.saved(id, saved["ids"].as_str().unwrap_or_default().into());
                self.clients.saved.fetch_add(1, Relaxed);
                self.saved.get_or_insert(edit);
            }
            Err(code) if ["base-too-old", "out-of-range", "not-held"].contains(&&*code) => {
                self.record.note("reply", json!({"id": id, "status": 400, "body": {"code": code}}));
            }
            Err(why) => {
                let is_hopeless = why == "revoked";
                if is_hopeless || !std::mem::replace(&mut self.is_in_doubt, true) {
                    self.record.note("reply", json!({"id": id, "status": 0, "body": {"code": why}}));
                }
                self.pending = (!is_hopeless).then_some(edit);
            }
        }
    }
}

/// The request's kind and body, which are the same over HTTP and on a socket.
pub fn request(edit: &Edit) -> (&'static str, Value) {
    let doc = edit.doc;
    let patches = edit.patches.iter().map(|(at, len, new)| (pad_count(doc, *at), pad_count(doc, *len), pad(doc, new)));
    match &edit.base {
        Some(base) => ("edit", json!({"id": edit.id, "base": base, "patches": Vec::from_iter(patches)})),
        None => ("append", json!({"id": edit.id, "text": pad(doc, &edit.inserts[0].text)})),
    }
}
