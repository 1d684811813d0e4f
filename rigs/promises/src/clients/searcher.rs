//! Someone who searches: under load for characters that were just typed or deleted, and at rest for words.

use super::Clients;
use crate::fleet::Peer;
use crate::layout::{DOCS, escape, folder_of};
use crate::record::Record;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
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
    let (before, mut unheld) = (peer.status()?, find_unheld(peer)?);
    let asked = record.now();
    let found = peer.get_with_first_names(&format!("/v1/search?q={}", escape(query)), "name")?;
    unheld.extend(find_unheld(peer)?);
    let after = peer.status()?;
    // A guest reads once it has caught up, and is `joining` until the council admits it.
    if before.state == "joining" && after.state == "joining" && after.held == 0 {
        record.broke("F3/catches-up-first", format!("{} answered a search while joining", peer.name()));
    }
    let damaged = [before.damaged, after.damaged].concat();
    peer.note_since(asked, "search", json!({"query": query, "body": found, "damaged": damaged, "unheld": unheld}));
    Some(())
}

/// The documents that a camp need not search. It does not list them, and serves none of them in a folder that it holds.
fn find_unheld(peer: &Peer) -> Option<Vec<&'static str>> {
    if !peer.is_a_camp() {
        return Some(Vec::new());
    }
    let (list, status): (Vec<Value>, Value) = (peer.api.get("/v1/docs").ok()?, peer.api.get("/v1/status").ok()?);
    let holds = |name: &str| {
        let is_chosen = status["folders"].as_array().is_none_or(|all| all.iter().any(|it| it == folder_of(name)));
        is_chosen && status["folders_arriving"] == false
    };
    let is_held = |doc| {
        list.iter().any(|listed| listed["identity"] == peer.doc(doc))
            || peer.api.get::<Value>(&peer.doc_path(doc)).is_ok_and(|got| got["name"].as_str().is_some_and(holds))
    };
    Some((0..DOCS.len()).filter(|&doc| !is_held(doc)).map(|doc| DOCS[doc].0).collect())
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
