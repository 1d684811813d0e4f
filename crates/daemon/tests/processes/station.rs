//! One peer's folder and process.

use driftline::Client;
use driftline::client::document_path;
use driftline::http::documents::{Created, Document, Saved};
use driftline::http::status::Status;
use driftline::local::Process;
use driftline_node::problem::{Code, Problem};
use driftline_node::{Folder, Settings, found_fleet};
use driftline_protocol::ledger::Policy;
use rustix::process::Pid;
use serde_json::json;
use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

const PROGRAM: &str = env!("CARGO_BIN_EXE_driftline");
/// Only a broken test waits this long, even on two busy cores.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Station {
    pub settings: Settings,
    pub folder: Folder,
    pub clock_scale: u32,
    process: Option<Process>,
    home: tempfile::TempDir,
}

/// Waits until `check` gives something.
pub async fn until<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(5) + started.elapsed() / 50).await;
    }
}

pub fn code<T: std::fmt::Debug>(result: anyhow::Result<T>) -> Code {
    result.unwrap_err().downcast::<Problem>().unwrap().code
}

/// Founding members at sites of their own, not yet started. The first is the operator.
pub fn found<const N: usize>(names: [&str; N], documents: Vec<(String, String)>) -> [Station; N] {
    let stations = names.map(Station::new);
    let peers = stations.iter().map(|it| (it.folder.path().into(), it.settings.clone(), it.settings.name == names[0]));
    found_fleet(&peers.collect::<Vec<_>>(), documents, Policy::NEVER_REMOVE).unwrap();
    stations
}

/// Running and in contact, with a document "log" that says `text`.
pub async fn fleet<const N: usize>(names: [&str; N], text: &str) -> [Station; N] {
    let mut stations = found(names, Vec::new());
    for station in &mut stations {
        station.start().await;
    }
    stations[0].client().put::<Created>("/v1/docs/log", &()).await.unwrap();
    stations[0].append("first", text).await.unwrap();
    for station in &stations {
        station.shows(text).await;
        station.reaches("it has caught up", |status| status.confirmed).await;
    }
    stations
}

/// The first of 1,024 addresses in 127.128/9, and the socket there by which this run holds them against others.
static BLOCK: LazyLock<(u32, UdpSocket)> = LazyLock::new(|| {
    let mut blocks = (0..0x2000).map(|it| 0x7f80_0000 | ((std::process::id() + it) & 0x1fff) << 10);
    let hold = |first| Some((first, UdpSocket::bind((Ipv4Addr::from(first), 17700)).ok()?));
    blocks.find_map(hold).expect("a block of loopback addresses is free")
});

impl Station {
    /// Each has a loopback address of its own, so its ports are free and last through restarts.
    pub fn new(name: &str) -> Station {
        static COUNT: AtomicU32 = AtomicU32::new(1);
        let number = COUNT.fetch_add(1, Ordering::Relaxed);
        assert!(number < 1023, "the tests need more addresses");
        let ip = Ipv4Addr::from(BLOCK.0 | number);
        let (listen, http) = ((ip, 17701).into(), (ip, 17700).into());
        let settings = Settings { listen, http, up_kbit: 10_000, down_kbit: 10_000, ..Settings::new(name, name) };
        let home = tempfile::tempdir().unwrap();
        Station { settings, folder: Folder::new(&home.path().join("peer")), clock_scale: 20, process: None, home }
    }

    /// A path beside the peer's folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split_whitespace()).arg("--dir").arg(self.folder.path()).current_dir(self.home.path());
        command
    }

    pub fn output(&self, line: &str, input: &str) -> Output {
        let mut command = self.command(line);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        child.wait_with_output().unwrap()
    }

    /// What a command that must succeed prints.
    #[track_caller]
    pub fn says(&self, line: &str) -> String {
        let output = self.output(line, "");
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, because: &str) {
        let output = self.output(line, "");
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && error.contains(because), "{line}: {error}");
    }

    pub async fn start(&mut self) {
        self.start_with(|_| {}).await;
    }

    /// For this start only, it listens where nobody dials, and dials the `others` where nobody listens.
    pub async fn start_at_sea<const N: usize>(&mut self, others: [&str; N]) {
        let mut lost = Settings { advertise: Some(self.settings.listen.to_string()), ..self.settings.clone() };
        lost.listen.set_port(17702);
        lost.addresses = others.map(|name| (name.into(), format!("{}:17703", lost.listen.ip()))).into();
        self.folder.save_settings(&lost).unwrap();
        self.start().await;
        self.folder.save_settings(&self.settings).unwrap();
    }

    /// Does not wait for it to answer.
    pub fn launch_with(&mut self, prepare: impl FnOnce(&mut Command)) {
        let (program, log) = (Path::new(PROGRAM), self.path("stderr"));
        let process = Process::start(program, self.folder.path(), self.clock_scale.into(), &log, prepare).unwrap();
        self.process = Some(process);
    }

    pub async fn start_with(&mut self, prepare: impl FnOnce(&mut Command)) {
        self.launch_with(prepare);
        // Not `Process::ready`: on a disk that is full or failing, a peer answers without having announced itself.
        until("the peer answers", async || {
            assert!(self.process.as_mut()?.is_running().unwrap(), "the peer stopped");
            self.client().get::<Status>("/v1/status").await.ok()
        })
        .await;
    }

    /// For a test that has listened there itself. A process that another test is just starting has a copy of that socket,
    /// until it runs its program.
    pub async fn port_is_free(&self) {
        until("the port is free", async || TcpStream::connect(self.settings.http).err()).await;
    }

    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.process.as_ref().expect("it is running").id() as i32).unwrap()
    }

    pub fn stop(&mut self) {
        self.process.take().unwrap().stop().unwrap();
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    pub fn client(&self) -> Client {
        Client::of(&self.folder).unwrap()
    }

    pub async fn status(&self) -> Status {
        self.client().get("/v1/status").await.unwrap()
    }

    pub async fn reaches(&self, what: &str, check: impl Fn(&Status) -> bool) -> Status {
        until(what, async || self.client().get("/v1/status").await.ok().filter(&check)).await
    }

    pub async fn read(&self, doc: &str) -> anyhow::Result<Document> {
        self.client().get(&document_path(doc)).await
    }

    /// To the document "log".
    pub async fn append(&self, id: &str, text: &str) -> anyhow::Result<Saved> {
        self.client().post("/v1/docs/log/append", &json!({"id": id, "text": text})).await
    }

    /// Waits until "log" says `text`.
    pub async fn shows(&self, text: &str) {
        let what = format!("{} shows {:?}", self.settings.name, &text[..text.floor_char_boundary(80)]);
        until(&what, async || self.read("log").await.ok().filter(|document| document.text == text)).await;
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.path("stderr")).unwrap_or_default()
    }
}

impl Drop for Station {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!("--- {} ---\n{}", self.settings.name, self.log());
        }
    }
}
