//! Someone who searches: under load for characters that were just typed or deleted, and at rest for words.

use super::Clients;
use crate::fleet::Peer;
use crate::layout::{DOCS, escape};
use crate::record::{DocNo, Event, Found, Record};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

pub fn work(clients: &Clients, peer: &Peer, record: &Record, mut rng: SmallRng) {
    while !clients.are_finishing.load(Relaxed) {
        sleep(Duration::from_millis(rng.random_range(0..400)));
        // Mostly the last moments, where a search that lags behind reads would show.
        let back = *[10, 100, 1000, 100_000].choose(&mut rng).expect("it is not empty");
        let Some(edit) = record.sent_before(record.now().saturating_sub(rng.random_range(0..back))) else { continue };
        let typed = edit.inserts.iter().flat_map(|insert| insert.text.chars());
        if let Some(glyph) = Vec::from_iter(typed.chain(edit.deletes.chars())).choose(&mut rng) {
            let _disk = peer.disk.read().unwrap();
            search(peer, &glyph.to_string(), record);
        }
    }
}

/// Returns None if the peer did not answer.
pub fn search(peer: &Peer, query: &str, record: &Record) -> Option<()> {
    let (before, mut unlisted) = (peer.status()?, find_unlisted(peer)?);
    let asked = record.now();
    let mut found: Vec<Found> = peer.api.get(&format!("/v1/search?q={}", escape(query))).ok()?;
    peer.to_first_names(found.iter_mut().map(|found| &mut found.name));
    unlisted.extend(find_unlisted(peer)?);
    let after = peer.status()?;
    if before.state == "joining" && after.state == "joining" {
        record.broke("catches-up-first", format!("{} answered a search while joining", peer.name()));
    }
    let damaged = [before.damaged, after.damaged].concat();
    record.note(Event::Searched { peer: peer.number, query: query.into(), asked, found, damaged, unlisted });
    Some(())
}

fn find_unlisted(peer: &Peer) -> Option<Vec<DocNo>> {
    if !peer.is_a_camp() {
        return Some(Vec::new());
    }
    let list: Vec<Value> = peer.api.get("/v1/docs").ok()?;
    Some((0..DOCS.len()).filter(|&doc| list.iter().all(|listed| listed["identity"] != peer.doc(doc))).collect())
}

/// Names in another case; and of each text a word, that word reversed, five words, that word twice around one of a name,
/// and a word of another text.
pub fn queries(texts: &[String]) -> Vec<String> {
    let word = |text: &str, fifth: usize| text.chars().skip(text.chars().count() * fifth / 5).take(2).collect();
    let mut queries = Vec::from(["MÉTÉO", ".Md", "ice PLANS", "Scans", "nowhere"].map(String::from));
    for (text, next) in texts.iter().zip(texts.iter().cycle().skip(1)).filter(|(text, _)| !text.is_empty()) {
        let words: [String; 5] = std::array::from_fn(|fifth| word(text, fifth));
        let [first, _, middle, ..] = &words;
        queries.extend([first.clone(), middle.chars().rev().collect(), words.join(" ")]);
        queries.extend([format!("{middle} .md {middle}"), format!("{middle} {}", word(next, 2))]);
    }
    queries
}
