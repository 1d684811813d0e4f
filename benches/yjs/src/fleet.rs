//! One fleet of Yjs: a server, and a Node process for each peer.

use crate::script::{self, Script, millis};
use crate::tunnel::Tunnel;
use anyhow::{Context, Result};
use driftline_lab::delay;
use driftline_lab::load::Load;
use driftline_lab::paths::Paths;
use driftline_lab::report::{Report, percentile};
use driftline_lab::scenario::{START, Scenario};
use driftline_lab::timeline::Timeline;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

#[derive(Clone, Copy)]
pub struct Setup {
    /// Whether every peer keeps every document in sync, or only those that it is using.
    pub holds_all: bool,
    /// For how long the server gathers a document's updates, to send them as one.
    pub batch_ms: u64,
}

/// A Node process that takes and gives one line of JSON at a time. It exits when its input closes.
struct Node(Child, BufReader<ChildStdout>);

impl Node {
    fn start(program: &str, texts: &Path) -> Result<Node> {
        let mut command = Command::new("node");
        command.args(["--expose-gc", &format!("{}/node/{program}", env!("CARGO_MANIFEST_DIR"))]).arg(texts);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot start node")?;
        let output = BufReader::new(child.stdout.take().expect("piped"));
        Ok(Node(child, output))
    }

    fn tell(&mut self, message: Value) -> Result<()> {
        Ok(self.0.stdin.as_mut().expect("piped").write_all(format!("{message}\n").as_bytes())?)
    }

    fn hear<T: serde::de::DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.1.read_line(&mut line)?;
        serde_json::from_str(&line).context("a Node process failed")
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct PeerResult {
    was_ready: bool,
    /// Pairs, and the milliseconds from the start at which each was shown.
    shown: Vec<(usize, f64)>,
    /// For each copy still in sync at the end: its document, and a hash of its text.
    texts: Vec<(usize, String)>,
    strain: BTreeMap<String, f64>,
}

#[derive(Deserialize)]
struct ServerResult {
    texts: Vec<String>,
    /// Of how many authors it lacks some characters, counted for each document.
    lacking: usize,
    strain: Value,
}

/// `start` is counted from 1970.
pub fn play(scenario: &Scenario, setup: Setup, tunnel: &Tunnel, start: Duration) -> Result<Report> {
    let (timeline, starts) = (&Timeline::new(scenario), Instant::now() + start.saturating_sub(UNIX_EPOCH.elapsed()?));
    let (load, paths, layout) = (Load::new(scenario, timeline), Paths::new(timeline), &timeline.layout);
    let Script { cues, mut pairs, edits, typed } = script::write(timeline, &load, &paths, setup.holds_all)?;
    let (texts, documents) = (tempfile::tempdir()?, load.initial_sizes.len());
    (0..documents).try_for_each(|doc| std::fs::write(texts.path().join(doc.to_string()), load.initial_text(doc)))?;

    let mut server = Node::start("server.js", texts.path())?;
    server.tell(json!({"address": tunnel.address(cues.len()), "documents": documents, "batchMs": setup.batch_ms}))?;
    let url = format!("ws://{}:{}", tunnel.front(cues.len()), server.hear::<u16>()?);
    let mut peers: Vec<Node> = cues.iter().map(|_| Node::start("peer.js", texts.path())).collect::<Result<_>>()?;
    for (peer, cues) in cues.into_iter().enumerate() {
        let open = (0..documents).filter(|&doc| setup.holds_all || load.opens.at(peer, START).any(|it| it == doc));
        peers[peer].tell(json!({
            "peer": peer, "url": url, "localAddress": tunnel.address(peer), "open": Vec::from_iter(open),
            "cues": cues, "start": start.as_millis(), "end": millis(timeline.ends),
        }))?;
    }
    let [under_load, in_all] = tunnel.carry(scenario, timeline, starts)?;
    let results: Vec<PeerResult> = peers.iter_mut().map(Node::hear).collect::<Result<_>>()?;
    server.tell(json!(typed))?;

    let mut report = judge(&results, server.hear()?);
    for &(pair, millis) in results.iter().flat_map(|result| &result.shown) {
        pairs[pair].shown = Some((START + Duration::from_secs_f64(millis / 1e3)).max(pairs[pair].saved));
    }
    delay::judge(&pairs, timeline, &paths, &mut report);
    let (figures, sites) = (&mut report.figures, layout.sites.len());
    figures.saved = edits;
    figures.set_bytes_per_edit(in_all.iter().map(|it| it.sent_bytes).sum(), sites);
    let both_ways = under_load[..sites].iter().map(|it| it.sent_bytes + it.received_bytes);
    figures.set_site_bytes(layout, both_ways, scenario.duration.as_secs_f64());
    Ok(report)
}

fn judge(results: &[PeerResult], server: ServerResult) -> Report {
    let mut report = Report::new("yjs");
    let copies = || results.iter().flat_map(|result| &result.texts);
    let faults = [
        (results.iter().filter(|result| !result.was_ready).count(), "peers had not synced by the start"),
        (copies().filter(|(doc, hash)| server.texts[*doc] != *hash).count(), "copies end unlike the server's"),
        (server.lacking, "authors' texts have not all reached the server"),
    ];
    faults.iter().filter(|(count, _)| *count > 0).for_each(|(count, what)| report.fail(format!("{count} {what}")));
    let spread = |name: &str, share| percentile(&mut Vec::from_iter(results.iter().map(|it| it.strain[name])), share);
    let each_peer = results[0].strain.keys().map(|it| (it, json!({"p50": spread(it, 0.5), "max": spread(it, 1.0)})));
    report.figures.peak_memory = spread("peak_resident_bytes", 1.0).map(|bytes| bytes as u64);
    report.note("each_peer", BTreeMap::from_iter(each_peer));
    report.note("copies_compared", copies().count());
    report.note("server", server.strain);
    report
}
