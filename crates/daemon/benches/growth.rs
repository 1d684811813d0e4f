//! Times each command and request on a real peer, at a usual size and at ten times that. It fails if any costs over
//! 15 times as much.
//!
//!     cargo bench -p driftline --bench growth [-- documents | text | saves]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/processes/station.rs"]
mod station;

use futures_util::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use station::Station;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const MOST_GROWTH: f64 = 15.0;
/// Whatever can be repeated is, for so long and at least three times, and its best time counts.
const REPEAT_FOR: Duration = Duration::from_millis(300);
const SAVES_AT_ONCE: usize = 64;

const COMMANDS: &[&str] = &[
    "status",
    "ls",
    "cat logs/0",
    "search penguin",
    "search calm",
    "conflicts",
    "collisions",
    "trash",
    "reports",
    "losses",
    "members",
    "voters",
    "policy",
];
const QUESTIONS: &[&str] = &[
    "status",
    "docs",
    "docs/logs%2F0",
    "docs/logs%2F0/authors",
    "search?q=penguin",
    "conflicts",
    "collisions",
    "trash",
    "reports",
    "reorderings",
    "losses",
    "fleet",
    "history",
    "holdings",
    "memory",
];

#[derive(Clone, Copy)]
struct Size {
    documents: usize,
    /// Of the first two documents. The others have 2 kB.
    bytes: usize,
    saves: usize,
}

type Grow = fn(usize) -> Size;

const USUAL: Size = Size { documents: 20, bytes: 10_000, saves: 1000 };
/// Each grows one thing.
const CASES: [(&str, Grow); 3] = [
    ("documents", |times| Size { documents: 2000 * times, ..USUAL }),
    ("text", |times| Size { bytes: 3_000_000 * times, ..USUAL }),
    ("saves", |times| Size { saves: 100_000 * times, ..USUAL }),
];

#[derive(Default)]
struct Times(Vec<(String, Duration)>);

impl Times {
    async fn once(&mut self, what: &str, work: impl AsyncFnOnce()) {
        let started = Instant::now();
        work().await;
        self.0.push((what.into(), started.elapsed()));
    }

    async fn best(&mut self, what: &str, mut work: impl AsyncFnMut(usize)) {
        let (began, mut best) = (Instant::now(), Duration::MAX);
        for round in (0..).take_while(|&round| round < 3 || began.elapsed() < REPEAT_FOR) {
            let started = Instant::now();
            work(round).await;
            best = best.min(started.elapsed());
        }
        self.0.push((what.into(), best));
    }
}

fn readings(bytes: usize, rng: &mut SmallRng) -> String {
    let mut text = String::new();
    while text.len() < bytes {
        let sky = ["calm", "fog", "snow", "clear"][rng.random_range(0..4)];
        text += &format!("{} T={:.2} {sky}\n", rng.random_range(0..1u32 << 30), rng.random_range(-40.0..-10.0));
    }
    text
}

async fn post(peer: &Station, path: &str, body: Value) {
    peer.client().post::<Value>(&format!("/v1/docs/logs%2F{path}"), &body).await.unwrap();
}

async fn time_files(peer: &Station, size: Size, times: &mut Times) {
    let (folder, rng) = (peer.path("in/logs"), &mut SmallRng::seed_from_u64(1));
    std::fs::create_dir_all(&folder).unwrap();
    for number in 0..size.documents {
        let text = readings(if number < 2 { size.bytes } else { 2000 }, rng);
        std::fs::write(folder.join(number.to_string()), text).unwrap();
    }
    times.once("import, all new", async || drop(peer.says("import in"))).await;
    times.best("import, unchanged", async |_| drop(peer.says("import in"))).await;
    let change = async |round| {
        let text = std::fs::read_to_string(folder.join("0")).unwrap();
        std::fs::write(folder.join("0"), format!("Watch {round}\n{text}")).unwrap();
        peer.says("import in/logs/0");
    };
    times.best("import, one line changed", change).await;
    times.once("export, all new", async || drop(peer.says("export out"))).await;
    times.best("export, unchanged", async |_| drop(peer.says("export out"))).await;
}

async fn time_edits(peer: &Station, size: Size, times: &mut Times) {
    let client = peer.client();
    let save = async |number| {
        let append = json!({"id": format!("save-{number}"), "text": "T=-20\n"});
        client.post::<Value>("/v1/docs/logs%2F2/append", &append).await.unwrap();
    };
    let saves = stream::iter(0..size.saves).for_each_concurrent(SAVES_AT_ONCE, &save);
    times.once("all the separate appends", async || saves.await).await;
    times.best("a retry", async |round| save(round * 7919 % size.saves).await).await;
    let edit = async |round| post(peer, "0/edits", json!({"id": format!("e{round}"), "patches": [[9, 1, "x"]]})).await;
    times.best("POST edits", edit).await;
    let append_to_both = async |round| {
        for log in ["0/append", "1/append"] {
            post(peer, log, json!({"id": format!("a{round}"), "text": "fog\n"})).await;
        }
    };
    times.best("POST append, to two in turn", append_to_both).await;
    times.best("POST compare", async |_| post(peer, "0/compare", json!({"runs": true})).await).await;
    let create = async |round| drop(client.put::<Value>(&format!("/v1/docs/new-{round}"), &()).await.unwrap());
    times.best("PUT a document", create).await;
    times.best("append", async |_| assert!(peer.output("append logs/0", "snow\n").status.success())).await;
    for lines in [
        ["mv logs/0 first", "mv first logs/0"],
        ["rm logs/0", "trash restore logs/0"],
        ["mv logs old", "mv old logs"],
        ["rm -r logs", "trash restore logs"],
    ] {
        times.once(&format!("{}, and back", lines[0]), async || drop(lines.map(|line| peer.says(line)))).await;
    }
}

async fn time_all(size: Size) -> Times {
    let ([mut peer], mut times) = (station::found(["hut"], Vec::new()), Times::default());
    peer.clock_scale = 1;
    peer.start().await;
    time_files(&peer, size, &mut times).await;
    time_edits(&peer, size, &mut times).await;
    for line in COMMANDS {
        times.best(line, async |_| drop(peer.says(line))).await;
    }
    let client = peer.client();
    for path in QUESTIONS.iter().map(|question| format!("/v1/{question}")) {
        times.best(&format!("GET {path}"), async |_| drop(client.get::<Value>(&path).await.unwrap())).await;
    }
    times.once("invite", async || drop(peer.says("invite"))).await;
    peer.kill();
    times.once("a start after a kill", async || peer.start().await).await;
    times.once("a stop", async || peer.stop()).await;
    times.once("doctor", async || drop(peer.says("doctor"))).await;
    times.once("a start", async || peer.start().await).await;
    times
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let is_named = |name: &str| std::env::args().any(|word| word == name);
    let (runs_all, mut too_dear) = (!CASES.iter().any(|(name, _)| is_named(name)), 0);
    for (name, size) in CASES.into_iter().filter(|(name, _)| runs_all || is_named(name)) {
        let (usual, large) = (time_all(size(1)).await, time_all(size(10)).await);
        println!("\n{:<36} {:>10} {:>10} {:>7}", format!("ten times the {name}"), "usual", "large", "growth");
        for ((what, usual), (_, large)) in usual.0.into_iter().zip(large.0) {
            let growth = large.div_duration_f64(usual);
            too_dear += usize::from(growth > MOST_GROWTH);
            println!(
                "{what:<36} {usual:>10.1?} {large:>10.1?} {growth:>7.1}{}",
                if growth > MOST_GROWTH { " !" } else { "" }
            );
        }
    }
    println!("\n{too_dear} cost over {MOST_GROWTH} times as much");
    if too_dear == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
