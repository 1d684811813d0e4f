//! One real peer that holds 2,000 documents: its start, resident size, search and saves.
//!
//!     cargo bench -p driftline

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/processes/station.rs"]
mod station;

use driftline::http::documents::Saved;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use station::Station;
use std::time::{Duration, Instant};

const DOCUMENTS: usize = 2000;

/// Words weighted by 1/rank, in sizes spread log-normally around 10,000 as in `peak.toml`.
fn documents(rng: &mut SmallRng) -> Vec<(String, String)> {
    let mut word = || (0..rng.random_range(2..10)).map(|_| rng.random_range('a'..='z')).chain([' ']).collect();
    let words: Vec<String> = (0..10_000).map(|_| word()).collect();
    let document = |number| {
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        let mut text = String::new();
        while (text.len() as f64) < 10_000.0 * (1.2 * normal).exp() {
            text += &words[10_000f64.powf(rng.random()) as usize - 1];
        }
        (format!("{number}"), text)
    };
    (0..DOCUMENTS).map(document).collect()
}

fn process_figure(station: &Station, name: &str) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", station.pid().as_raw_nonzero())).unwrap();
    status.split_once(&format!("\n{name}:")).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

async fn rest(station: &Station, after: &str) {
    tokio::time::sleep(Duration::from_secs(6)).await;
    let (status, resident) = (station.status().await, process_figure(station, "VmRSS") * 1024.0);
    let [resident, heap, disk] = [resident, status.heap_bytes as f64, status.disk_bytes as f64].map(|it| it / 1e6);
    println!("after {after}: {resident:.1} MB resident, {heap:.1} MB heap, {disk:.1} MB disk");
}

async fn time(what: &str, times: usize, mut work: impl AsyncFnMut(usize)) {
    let mut taken = Vec::new();
    for round in 0..times {
        let started = Instant::now();
        work(round).await;
        taken.push(started.elapsed());
    }
    taken.sort();
    println!("{what}: median {:.1?}, worst {:.1?} of {times}", taken[times / 2], taken[times - 1]);
}

/// Spread over every document.
async fn edit(station: &Station, number: usize) {
    let edit = json!({"id": number.to_string(), "patches": [[0, number % 2, "x"]]});
    station.client().post::<Saved>(&format!("/v1/docs/{}/edits", number % DOCUMENTS), &edit).await.unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let documents = documents(&mut SmallRng::seed_from_u64(1));
    println!("{:.1} MB of text", documents.iter().map(|(_, text)| text.len()).sum::<usize>() as f64 / 1e6);
    let [mut ada, mut bo] = station::found(["ada", "bo"], documents);
    (ada.clock_scale, bo.clock_scale) = (1, 1);
    bo.start().await;
    let restart = async |ada: &mut Station| {
        ada.kill();
        ada.start().await;
        ada.read("7").await.unwrap();
    };
    time("kill, start and first read", 5, async |_| restart(&mut ada).await).await;
    rest(&ada, "the start").await;
    let wakes = process_figure(&ada, "voluntary_ctxt_switches");
    tokio::time::sleep(Duration::from_secs(20)).await;
    let wakes = (process_figure(&ada, "voluntary_ctxt_switches") - wakes) / 20.0;
    println!("idle: {} thread, {wakes:.1} wake-ups a second", process_figure(&ada, "Threads"));

    for path in ["/v1/docs", "/v1/search?q=penguin", "/v1/search?q=e"] {
        time(path, 5, async |_| drop(ada.client().get::<Value>(path).await.unwrap())).await;
    }
    rest(&ada, "searching").await;
    time("save", 3 * DOCUMENTS, async |number| edit(&ada, number).await).await;
    rest(&ada, "editing every document").await;
    rest(&bo, "receiving those edits").await;
    time("kill, start and first read, with a long log", 5, async |_| restart(&mut ada).await).await;
    rest(&ada, "that start").await;
}
