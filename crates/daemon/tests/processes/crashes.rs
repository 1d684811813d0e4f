//! Nothing that was confirmed as saved is lost to a kill or a power cut.

use crate::station::{Station, fleet};
use driftline::Client;
use driftline::http::documents::Saved;
use driftline_node::problem::Problem;
use driftline_powercut::Watch;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

const KILLS: usize = 40;
const WRITERS: usize = 6;

/// Some lines are long, so that kills also fall while the log is moved into the blobs.
fn line(writer: usize, number: usize) -> String {
    format!("{writer} {number} {}\n", "~".repeat(if number % 16 == 7 { 20_000 } else { number % 16 }))
}

async fn append(client: &Client, writer: usize, number: usize) -> anyhow::Result<Saved> {
    client.post("/v1/docs/log/append", &json!({"id": format!("{writer}-{number}"), "text": line(writer, number)})).await
}

/// Appends lines until the peer is gone, and returns the number of the one that got no answer.
async fn write(client: Client, writer: usize, mut number: usize, saves: Arc<Semaphore>) -> usize {
    loop {
        match append(&client, writer, number).await {
            Ok(_) => number += 1,
            Err(error) if error.is::<Problem>() => panic!("a valid edit was rejected: {error}"),
            Err(_) => return number,
        }
        saves.add_permits(1);
    }
}

/// How many lines each writer has in the text. Panics unless each has its first lines, whole, once and in order.
async fn count_lines(station: &Station) -> BTreeMap<usize, usize> {
    let mut counts = BTreeMap::from_iter((0..WRITERS).map(|writer| (writer, 0)));
    for found in station.read("log").await.unwrap().text.split_inclusive('\n').skip(1) {
        let writer = found[..1].parse().unwrap();
        assert!(
            found == line(writer, counts[&writer]),
            "writer {writer} lacks line {}, or has it twice",
            counts[&writer]
        );
        counts.entry(writer).and_modify(|count| *count += 1);
    }
    counts
}

/// Every other kill also takes back the writes that were not synced, as a power cut would.
#[tokio::test]
async fn every_saved_edit_is_there_exactly_once_after_many_kills_in_mid_write() {
    let [mut ada, bo] = fleet(["ada", "bo"], "the start\n").await;
    let mut rng = SmallRng::seed_from_u64(4);
    let mut saved = [0; WRITERS];
    ada.stop();
    let power = Watch::new(&ada.folder.data(), &ada.path("notes")).unwrap();
    ada.start_with(|command| power.prepare(command)).await;
    for kill in 0..KILLS {
        let saves = Arc::new(Semaphore::new(0));
        let writers: [_; WRITERS] =
            std::array::from_fn(|it| tokio::spawn(write(ada.client(), it, saved[it], saves.clone())));
        let enough = tokio::time::timeout(Duration::from_secs(120), saves.acquire_many(rng.random_range(1..200)));
        drop(enough.await.expect("edits are saved"));
        std::thread::sleep(Duration::from_micros(rng.random_range(0..1500)));
        ada.kill();
        for (writer, task) in writers.into_iter().enumerate() {
            saved[writer] = task.await.unwrap();
        }
        if kill % 2 == 1 {
            power.lose_unsynced().unwrap();
        }
        ada.start_with(|command| power.prepare(command)).await;
        for (writer, count) in count_lines(&ada).await {
            assert!([saved[writer], saved[writer] + 1].contains(&count), "kill {kill}: {count} of {saved:?}[{writer}]");
            // An answer may be lost too, so the last edit that was saved is sent again as well.
            for number in saved[writer].saturating_sub(1)..=saved[writer] {
                append(&ada.client(), writer, number).await.unwrap();
            }
            saved[writer] += 1;
        }
    }
    assert_eq!(count_lines(&ada).await.into_values().collect::<Vec<_>>(), saved);
    bo.shows(&ada.read("log").await.unwrap().text).await;
    assert_eq!(ada.status().await.problem, None);
    println!("{} edits through {KILLS} kills", saved.iter().sum::<usize>());
}

#[tokio::test]
async fn a_peer_outlives_its_terminal() {
    let [mut ada] = fleet(["ada"], "one").await;
    rustix::process::kill_process(ada.pid(), rustix::process::Signal::HUP).unwrap();
    ada.append("2", " two").await.unwrap();
    ada.shows("one two").await;
    ada.stop();
}
