//! Someone who asks how far edits have got, and who wrote what.

use super::Clients;
use crate::fleet::Peer;
use crate::layout::LIVE_DOCS;
use crate::padding::unpad_count;
use crate::record::{Authors, DocNo, Event, Reach, Record};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

pub fn work(clients: &Clients, peer: &Peer, record: &Record, mut rng: SmallRng) {
    while !clients.are_finishing.load(Relaxed) {
        sleep(Duration::from_millis(rng.random_range(0..200)));
        let _disk = peer.disk.read().unwrap();
        if rng.random_ratio(1, 8) {
            authors(peer, rng.random_range(LIVE_DOCS), record);
        }
        let back = *[100, 1000, 10_000, 30_000].choose(&mut rng).expect("it is not empty");
        let before = record.now().saturating_sub(rng.random_range(0..back));
        let author = rng.random_bool(0.6).then_some(peer.number);
        let Some((edit, ids)) = record.last_saved(author, 0..before) else { continue };
        // A camp rightly shows nothing of a document that it has dropped, or is fetching again.
        let is_served = || !peer.is_a_camp() || peer.api.get::<Value>(&peer.doc_path(edit.doc)).is_ok();
        let (was_served, asked) = (is_served(), record.now());
        if let Ok(got) = peer.api.get::<Reach>(&format!("{}/reach?ids={ids}", peer.doc_path(edit.doc)))
            && (got.shown || was_served && is_served())
        {
            record.note(Event::Reached { peer: peer.number, id: edit.id, asked, got });
        }
    }
}

/// Returns None if the peer did not answer.
pub fn authors(peer: &Peer, doc: DocNo, record: &Record) -> Option<()> {
    let mut got: Authors = peer.api.get(&format!("{}/authors", peer.doc_path(doc))).ok()?;
    got.runs.iter_mut().for_each(|(_, len)| *len = unpad_count(doc, *len));
    record.note(Event::Authors { peer: peer.number, doc, got });
    Some(())
}
