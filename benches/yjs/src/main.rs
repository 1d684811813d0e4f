//! Runs a scenario on Yjs and its WebSocket server, in real processes and real time, and reports the lab's figures.
//! `docs/yjs.md` says what is the same as for Driftline, and what is not.

mod script;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use driftline_lab::load::Load;
use driftline_lab::paths::Paths;
use driftline_lab::report::Report;
use driftline_lab::scenario::{Alphabet, START, Scenario};
use driftline_lab::timeline::Timeline;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    #[arg(long)]
    report: Option<PathBuf>,
    /// Processes that share the sites between them.
    #[arg(long, default_value_t = 6)]
    workers: usize,
    /// Keep every document in sync on every peer, as Driftline does, and not only those in use.
    #[arg(long)]
    // Compares like with like: 255 bytes an edit against our 6.3. Off, since at full size it takes 1.2 million
    // connections. Use it with hold-all.toml. There is no journal entry: see docs/yjs.md.
    hold_all: bool,
    /// Leave y-websocket's presence messages on, as they are by default.
    #[arg(long)]
    // Off, so that Yjs is not charged for what we do not send. Turn it on to see Yjs as it ships. The difference was
    // not measured, and there is no journal entry: see docs/yjs.md.
    presence: bool,
}

/// A Node process that takes and gives one line of JSON at a time. It exits when its input closes.
struct Node(Child, BufReader<ChildStdout>);

impl Node {
    fn start(program: &str, arguments: &[&std::path::Path]) -> Result<Node> {
        let program = format!("{}/node/{program}", env!("CARGO_MANIFEST_DIR"));
        let mut command = Command::new("node");
        command.args(["--expose-gc", "--max-old-space-size=12000", &program]).args(arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot start node")?;
        let output = BufReader::new(child.stdout.take().expect("piped"));
        Ok(Node(child, output))
    }

    fn tell(&mut self, message: &Value) -> Result<()> {
        Ok(writeln!(self.0.stdin.as_mut().expect("piped"), "{message}")?)
    }

    fn hear<T: serde::de::DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.1.read_line(&mut line)?;
        serde_json::from_str(&line).context("a Node process failed; has `npm ci` been run here?")
    }
}

#[derive(Deserialize)]
struct WorkerResult {
    /// Pairs, and the milliseconds from the start at which each was shown.
    shown: Vec<(usize, f64)>,
    bytes: u64,
    /// For each copy still connected at the end: its document, and a hash of its text.
    texts: Vec<(usize, String)>,
    strain: Value,
}

#[derive(Deserialize)]
struct ServerResult {
    texts: Vec<String>,
    strain: Value,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let scenario = Scenario::read(&arguments.scenario)?;
    ensure!(scenario.load.alphabet == Alphabet::Words, "Yjs counts UTF-16 units, so only `words` is supported");
    let timeline = Timeline::new(&scenario);
    let (load, paths) = (Load::new(&scenario, &timeline), Paths::new(&timeline));
    let script::Script { sites, mut pairs, edits } = script::write(&timeline, &load, &paths, arguments.hold_all)?;

    let folder = tempfile::tempdir()?;
    let texts = folder.path().join("texts.json");
    std::fs::write(
        &texts,
        json!((0..load.initial_sizes.len()).map(|doc| load.initial_text(doc)).collect::<Vec<_>>()).to_string(),
    )?;
    let mut server = Node::start("server.js", &[&texts])?;
    let port: u16 = server.hear()?;
    let start_worker = |worker| {
        let share = folder.path().join(format!("sites-{worker}.json"));
        std::fs::write(
            &share,
            serde_json::to_vec(&sites.iter().skip(worker).step_by(arguments.workers).collect::<Vec<_>>())?,
        )?;
        Node::start("worker.js", &[&texts, &share])
    };
    let mut workers = (0..arguments.workers).map(start_worker).collect::<Result<Vec<_>>>()?;
    for worker in &mut workers {
        worker.tell(&json!({ "port": port, "presence": arguments.presence }))?;
    }
    workers.iter_mut().try_for_each(|worker| worker.hear::<Value>().map(drop))?;

    let start = (SystemTime::now().duration_since(UNIX_EPOCH)? + Duration::from_secs(1)).as_millis() as u64;
    for worker in &mut workers {
        worker.tell(&json!({ "start": start, "end": script::millis(timeline.ends) }))?;
    }
    let results = workers.iter_mut().map(Node::hear).collect::<Result<Vec<WorkerResult>>>()?;
    server.tell(&json!("report"))?;
    let served: ServerResult = server.hear()?;

    let mut report = Report::new("yjs");
    for &(pair, millis) in results.iter().flat_map(|result| &result.shown) {
        pairs[pair].shown = Some((START + Duration::from_secs_f64(millis / 1e3)).max(pairs[pair].saved));
    }
    driftline_lab::delay::judge(&pairs, &timeline, &paths, &mut report);
    report.figures.saved = edits;
    report.figures.set_bytes_per_edit(results.iter().map(|result| result.bytes).sum(), sites.len());
    let copies = || results.iter().flat_map(|result| &result.texts);
    let differing = copies().filter(|(doc, hash)| served.texts[*doc] != *hash).count();
    if differing > 0 {
        report.fail(format!("at the end, {differing} copies differ from the server's"));
    }
    report.note("copies", BTreeMap::from([("compared", copies().count()), ("differing", differing)]));
    report.note("server", served.strain);
    report.note("workers", results.iter().map(|result| &result.strain).collect::<Vec<_>>());
    println!("{report}");
    arguments.report.map_or(Ok(()), |path| report.write(&path))
}
