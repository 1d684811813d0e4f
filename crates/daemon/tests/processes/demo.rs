//! `driftline demo`.

use crate::station::{code, until};
use driftline::Client;
use driftline::client::document_path;
use driftline::http::documents::{Document, Saved};
use driftline::http::reports::Report;
use driftline_node::problem::Code;
use driftline_protocol::api::Outcome;
use driftline_protocol::naming::pinned;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

struct Demo {
    process: Child,
    control: Client,
    /// Its temporary folder.
    home: tempfile::TempDir,
}

/// For anything that has a `url` and a `token`.
fn client(of: &Value) -> Client {
    let address = of["url"].as_str().unwrap().strip_prefix("http://").unwrap();
    Client::new(address.parse().unwrap(), of["token"].as_str().unwrap().into())
}

impl Demo {
    fn start() -> Demo {
        let home = tempfile::tempdir().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
        command.args(["demo", "--json", "--port", "0", "--clock-scale", "20"]).env("TMPDIR", home.path());
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Demo { process, control: client(&serde_json::from_str(&line).unwrap()), home }
    }

    /// The first peer at each site.
    async fn peers(&self) -> Vec<Client> {
        let view: Value = self.control.get("/v1/demo").await.unwrap();
        view["sites"].as_array().unwrap().iter().map(|site| client(&site["peers"][0])).collect()
    }

    async fn ship(&self, verb: &str) -> Value {
        let view: Value = self.control.post(&format!("/v1/demo/sites/albatross/{verb}"), &()).await.unwrap();
        view["sites"][1].clone()
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[tokio::test]
async fn a_ship_is_cut_off_removed_and_brought_back_with_its_edit() {
    let demo = Demo::start();
    let [shore, ship, ..] = &demo.peers().await[..] else { panic!("there are four sites") };
    let stranger = Client::new(demo.control.address, "guess".into());
    assert_eq!(code(stranger.post::<Value>("/v1/demo/sites/albatross/cut", &()).await), Code::Unauthorized);

    let (doc, edits) = (document_path("plans/cargo.md"), document_path("plans/cargo.md") + "/edits");
    let read = async |peer: &Client| peer.get::<Document>(&doc).await.unwrap();
    assert_eq!(demo.ship("cut").await["cut"], true);
    shore.post::<Saved>(&edits, &json!({"id": "trim", "patches": [[2, 10, ""]]})).await.unwrap();
    ship.post::<Saved>(&edits, &json!({"id": "note", "patches": [[7, 0, "Mail for "]]})).await.unwrap();
    assert!(read(ship).await.text.starts_with("# CargoMail for  for Cape Petrel"));
    assert_eq!(read(shore).await.markers, 10);

    assert_eq!(demo.ship("remove").await["removed"], true);
    until("the markers go", async || (read(shore).await.markers == 0).then_some(())).await;
    demo.ship("return").await;
    for peer in [shore, ship] {
        let agrees = async || read(peer).await.text.starts_with("# Mail for Cape Petrel").then_some(());
        until("both edits show", agrees).await;
    }
    let report = until("it is reported", async || ship.get::<Vec<Report>>("/v1/reports").await.unwrap().pop()).await;
    assert_eq!((&*report.id, report.outcome), ("note", Outcome::Moved));

    let renamed = async || ship.get::<Value>(&document_path("science/ice-core.md")).await.ok();
    assert_eq!(until("the sample's rename shows", renamed).await["identity"], *pinned("logs/untitled.md"));
}

#[tokio::test]
async fn it_leaves_nothing_behind_however_it_is_stopped() {
    for signal in [Signal::INT, Signal::KILL] {
        let mut demo = Demo::start();
        let peers = demo.peers().await;
        kill_process(Pid::from_child(&demo.process), signal).unwrap();
        assert_eq!(demo.process.wait().unwrap().success(), signal == Signal::INT);
        let are_gone = async || peers.iter().all(|peer| TcpStream::connect(peer.address).is_err()).then_some(());
        until("its peers have stopped", are_gone).await;
        until("its folders are gone", async || (demo.home.path().read_dir().unwrap().count() == 0).then_some(())).await;
    }
}
