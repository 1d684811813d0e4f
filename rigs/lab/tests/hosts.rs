//! Real runs on loopback, one of them on three hosts. They need the `driftline` that `cargo test --workspace` builds.

#![cfg(target_os = "linux")]

use driftline::Client;
use driftline::http::status::Status;
use driftline::local::Scratch;
use driftline_node::Folder;
use serde_json::Value;
use std::fs;
use std::process::{Child, Command, Output};
use std::thread::sleep;
use std::time::Duration;

/// Host 0 has `base.0` and `ship.2`, host 1 has `ship.0`, and host 2 has `ship.1`.
const SCENARIO: &str = r#"
seed = 111
duration = "100s"
settle = "150s"
clock_scale = 5
events = [
  { at = "5s", do = "join", who = ["ship.0"] },
  { at = "20s", do = "kill", who = ["ship.0.1"], for = "60s" },
  { at = "30s", do = "outage", who = ["ship.2"], for = "20s" },
  { at = "90s", do = "remove", who = ["ship.1"] },
]
sites = [
  { name = "base", peers = 3, up_kbit = 10000, down_kbit = 10000, rtt = "100ms" },
  { name = "ship", count = 3, peers = 2, loss = 0.01 },
]
documents = { count = 6, median = 500 }
load = { rate = 30, alphabet = "unique" }
expect = { saved = { min = 1000 }, refused = { max = 0 } }
"#;

/// Their folders.
const FOUNDERS: [&str; 9] = [
    "0/base.0.0",
    "0/base.0.1",
    "0/base.0.2",
    "0/ship.2.0",
    "0/ship.2.1",
    "1/ship.0.0",
    "1/ship.0.1",
    "2/ship.1.0",
    "2/ship.1.1",
];

/// It is killed when this is dropped, and its peers stop with it.
struct Runner(Child);

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// One try at the run, with its own folder and addresses.
struct Run {
    scratch: Scratch,
    hosts: String,
    /// In seconds from 1970.
    start: u64,
}

impl Run {
    /// Hosts are told their start before they set up, which takes hundreds of syncs. If they are late for it, the faults
    /// hit a fleet that has yet to form, so this begins again with longer notice. Returns at the start.
    fn with_all_hosts_ready() -> (Run, [Runner; 3]) {
        let attempt = |notice| {
            let scratch = Scratch::new(&std::env::temp_dir(), "driftline-hosts-").unwrap();
            fs::write(scratch.path().join("scenario.toml"), SCENARIO).unwrap();
            let [a, b] = driftline_node::random();
            let hosts = [1, 2, 3].map(|host| format!("127.{}.{b}.{host}:7400", 1 + a % 250)).join(",");
            let run = Run { scratch, hosts, start: driftline_node::since_1970().as_secs() + notice };
            let runners = [0, 1, 2].map(|host| run.begin(host));
            run.wait_until(0);
            run.has_formed().then_some((run, runners))
        };
        [4, 8, 16, 32, 64, 128].into_iter().find_map(attempt).expect("the fleet does not form")
    }

    /// What a run on one host waits for by itself.
    #[tokio::main(flavor = "current_thread")]
    async fn has_formed(&self) -> bool {
        for peer in FOUNDERS {
            let folder = Folder::new(&self.scratch.path().join(peer));
            let status = async { Client::of(&folder)?.get::<Status>("/v1/status?members=false").await };
            let status = tokio::time::timeout(Duration::from_secs(1), status).await;
            if !matches!(status, Ok(Ok(status)) if status.confirmed && status.in_contact == FOUNDERS.len()) {
                return false;
            }
        }
        true
    }

    fn lab(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftline-lab"));
        command.args(words.split(' ')).current_dir(self.scratch.path());
        command
    }

    fn begin(&self, host: usize) -> Runner {
        let Run { hosts, start, .. } = self;
        let words = format!("host scenario.toml --hosts {hosts} --index {host} --start {start} --dir {host} --notes .");
        Runner(self.lab(&words).spawn().unwrap())
    }

    fn wait_until(&self, seconds: u64) {
        sleep(Duration::from_secs(self.start + seconds).saturating_sub(driftline_node::since_1970()));
    }
}

#[test]
#[ignore = "it waits for a minute, so `make test` runs it beside the other real runs"]
fn three_hosts_pass_though_one_is_cut_short_and_one_destroyed() {
    let (run, [mut first, second, third]) = Run::with_all_hosts_ready();
    let folder = run.scratch.path();
    run.wait_until(9);
    drop(second);
    run.wait_until(11);
    let mut second = run.begin(1);
    run.wait_until(14);
    drop(third);
    assert!(first.0.wait().unwrap().success() && second.0.wait().unwrap().success());

    let merge = |words: &str| {
        let Output { status, stdout, stderr } = run.lab(&format!("merge scenario.toml {words}")).output().unwrap();
        (status.success(), String::from_utf8([stdout, stderr].concat()).unwrap())
    };
    let (passed, said) = merge(
        "2.record 0.record 1.record --destroyed 2 --report report.json --html report.html --details details.json",
    );
    assert!(passed, "{said}");
    let report: Value = serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap();
    assert_eq!(report["hosts"]["resumed"][0]["host"], 1);
    assert_eq!(report["hosts"]["clocks"]["compared"], 3);
    assert!(report["delay_p50"].as_f64().unwrap() > 0.4, "most pairs cross two links");
    assert_eq!(fs::read_to_string(folder.join("report.html")).unwrap().matches("<svg").count(), 8);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../time_spent.py");
    let tables = Command::new("python3").arg("-B").arg(script).arg(folder.join("details.json")).output().unwrap();
    let (tables, errors) = (String::from_utf8(tables.stdout).unwrap(), String::from_utf8(tables.stderr).unwrap());
    assert!(tables.contains("| Computing |") && errors.is_empty(), "{tables}{errors}");

    let fails = |words, why| assert!(matches!(merge(words), (false, said) if said.contains(why)), "{why}");
    fails("0.record 1.record 2.record", "host 2 did not reach the end");
    fails("0.record 1.record --destroyed 2", "the record of host 2 is missing");
    // The others hold edits that the first half of its record knows nothing of.
    let record = fs::read(folder.join("2.record")).unwrap();
    fs::write(folder.join("half"), &record[..record.len() / 2]).unwrap();
    fails("0.record 1.record half --destroyed 2", "in doc-1");
}

/// Thirty documents change while a ship is away. The run ends when only some of their bases have crossed its link.
const ENDS_TOO_SOON: &str = r#"
seed = 1
duration = "4m"
settle = "30s"
clock_scale = 20
sites = [
  { name = "hub", count = 3, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms" },
  { name = "ship", peers = 1, up_kbit = 16, down_kbit = 16 },
]
documents = { count = 30, median = 5000 }
load = { rate = 0 }
events = [
  { at = "10s", do = "outage", who = ["ship"], for = "229s" },
  { at = "20s", do = "burst", who = ["hub.0"], edits = 20000, for = "100s", docs = DOCS },
]
"#;

#[test]
#[ignore = "it waits for a quarter of a minute, so `make test` runs it beside the other real runs"]
fn a_peer_that_is_still_catching_up_fails_the_run_but_has_no_wrong_text() {
    let scratch = Scratch::new(&std::env::temp_dir(), "driftline-behind-").unwrap();
    let scenario = scratch.path().join("scenario.toml");
    fs::write(&scenario, ENDS_TOO_SOON.replace("DOCS", &format!("{:?}", Vec::from_iter(1..=30)))).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_driftline-lab"));
    let Output { stdout, stderr, .. } = lab.arg("run").arg(scenario).args(["--mode", "real"]).output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert!(said.contains("ship.0.0 lacks") && !said.contains(", in doc-"), "{said}");
}
