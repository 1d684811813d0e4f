//! One real peer that holds 2,000 documents: its start, resident size and saves, and then its search.
//!
//!     cargo bench -p driftline --bench peer [-- search]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/processes/station.rs"]
mod station;

use driftline::http::documents::Saved;
use futures_util::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use station::Station;
use std::cell::Cell;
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
    show(what, taken);
}

fn show(what: &str, mut taken: Vec<Duration>) {
    taken.sort();
    println!("{what}: median {:.1?}, worst {:.1?} of {}", taken[taken.len() / 2], taken[taken.len() - 1], taken.len());
}

/// Spread over every document.
async fn edit(station: &Station, number: usize) {
    let edit = json!({"id": number.to_string(), "patches": [[0, number % 2, "x"]]});
    station.client().post::<Saved>(&format!("/v1/docs/{}/edits", number % DOCUMENTS), &edit).await.unwrap();
}

/// Ada, who is not running yet, and Bo.
async fn pair(documents: &[(String, String)]) -> [Station; 2] {
    let [mut ada, mut bo] = station::found(["ada", "bo"], documents.to_vec());
    (ada.clock_scale, bo.clock_scale) = (1, 1);
    bo.start().await;
    [ada, bo]
}

async fn live(documents: &[(String, String)]) {
    let [mut ada, bo] = pair(documents).await;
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

    time("list", 5, async |_| drop(ada.client().get::<Value>("/v1/docs").await.unwrap())).await;
    time("save", 3 * DOCUMENTS, async |number| edit(&ada, number).await).await;
    rest(&ada, "editing every document").await;
    rest(&bo, "receiving those edits").await;
    time("kill, start and first read, with a long log", 5, async |_| restart(&mut ada).await).await;
    rest(&ada, "that start").await;
}

/// Rare words, common ones, and one that no document has.
async fn search(station: &Station, documents: &[(String, String)], round: usize) {
    let word = |number: usize| documents[round].1.split(' ').nth(number).unwrap_or("x");
    let words = [word(0), &format!("{}+{}", word(1), word(2).to_uppercase()), "e", "penguin"][round % 4].to_owned();
    station.client().get::<Value>(&format!("/v1/search?q={words}")).await.unwrap();
}

/// Types `keys` times in one request, at a few places.
async fn type_in(station: &Station, documents: &[(String, String)], number: usize, keys: usize) {
    let (name, text) = &documents[number % DOCUMENTS];
    let patches =
        Vec::from_iter((0..keys).map(|key| json!([(number + key / 10 * 997) % text.len() + key % 10, 0, "x"])));
    let edit = json!({"id": number.to_string(), "patches": patches});
    station.client().post::<Saved>(&format!("/v1/docs/{name}/edits"), &edit).await.unwrap();
}

async fn searches(documents: &[(String, String)]) {
    let [mut ada, bo] = pair(documents).await;
    let mut firsts = Vec::new();
    for round in 0..8 {
        ada.kill();
        ada.start().await;
        let started = Instant::now();
        search(&ada, documents, round).await;
        firsts.push(started.elapsed());
    }
    show("first search after a start", firsts);
    let resident = process_figure(&ada, "VmRSS");
    time("search", 40, async |round| search(&ada, documents, round).await).await;
    println!("most resident: {:.1} MB", process_figure(&ada, "VmHWM").max(resident) * 1024.0 / 1e6);
    rest(&ada, "searching").await;

    // A fleet that is never quiet leaves every document with a journal.
    let (done, number) = (Cell::new(false), Cell::new(0));
    let next = || number.replace(number.get() + 1);
    let typist = async || {
        while number.get() < DOCUMENTS {
            type_in(&bo, documents, next(), 200).await;
        }
        let mut pace = tokio::time::interval(Duration::from_millis(20));
        while !done.get() {
            pace.tick().await;
            type_in(&bo, documents, next(), 1).await;
        }
    };
    let searcher = async {
        station::until("each has a journal", async || (number.get() > 4 * DOCUMENTS).then_some(())).await;
        let saver = async {
            let mut saves = Vec::new();
            while !done.get() {
                let started = Instant::now();
                edit(&ada, DOCUMENTS * next()).await;
                saves.push(started.elapsed());
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            show("a save meanwhile", saves);
        };
        let searches = async {
            let what = "search, with 200 keys in each journal and 1,000 remote edits a second";
            time(what, 40, async |round| search(&ada, documents, round).await).await;
            done.set(true);
        };
        tokio::join!(saver, searches)
    };
    tokio::join!(join_all((0..20).map(|_| typist())), searcher);
    println!("most resident: {:.1} MB", process_figure(&ada, "VmHWM") * 1024.0 / 1e6);
    rest(&ada, "that").await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let documents = documents(&mut SmallRng::seed_from_u64(1));
    println!("{:.1} MB of text", documents.iter().map(|(_, text)| text.len()).sum::<usize>() as f64 / 1e6);
    if !std::env::args().any(|word| word == "search") {
        live(&documents).await;
    }
    searches(&documents).await;
}
