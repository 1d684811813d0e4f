//! Someone who asks how far edits have got, and who wrote what.

use super::Clients;
use crate::fleet::Peer;
use crate::layout::{DOCS, LIVE_DOCS};
use crate::padding::unpad_count;
use crate::record::{Authors, DocNo, Record};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

pub fn work(clients: &Clients, peer: &Peer, record: &Record, mut rng: SmallRng) {
    while !clients.are_finishing.load(Relaxed) {
        sleep(Duration::from_millis(rng.random_range(0..200)));
        let _disk = peer.disk.read().unwrap();
        if rng.random_ratio(1, 8) {
            authors(peer, rng.random_range(LIVE_DOCS));
        }
        let back = *[100, 1000, 10_000, 30_000].choose(&mut rng).expect("it is not empty");
        let before = record.now().saturating_sub(rng.random_range(0..back));
        let wants_its_own = rng.random_bool(0.6);
        let last = record.last_saved(0..before, |edit| !wants_its_own || edit.peer == peer.number);
        let Some((edit, ids)) = last else { continue };
        if peer.is_a_camp() {
            // It rightly shows nothing of a document that it has dropped, until it serves that again.
            super::read(peer, edit.doc, record);
        }
        let asked = record.now();
        if let Ok(got) = peer.api.get::<Value>(&format!("{}/reach?ids={ids}", peer.doc_path(edit.doc))) {
            peer.note_since(asked, "reach", json!({"id": edit.id, "body": got}));
        }
    }
}

/// Returns None if the peer did not answer.
pub fn authors(peer: &Peer, doc: DocNo) -> Option<()> {
    let mut got: Authors = peer.api.get(&format!("{}/authors", peer.doc_path(doc))).ok()?;
    got.runs.iter_mut().for_each(|(_, len)| *len = unpad_count(doc, *len));
    peer.note("authors", json!({"doc": DOCS[doc].0, "body": got}));
    Some(())
}
