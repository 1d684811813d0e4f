//! A peer on a host of its own, with the default ports. It is used only through its commands and its API.

use crate::host::Host;
use crate::world::World;
use anyhow::{Context, Result, anyhow, bail};
use driftline::local::Process;
use driftline_promises::api::{Api, Failure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// For what a case only prepares.
pub const PATIENCE: u64 = 120;
/// What the founder writes in the document "log".
const FIRST_LINE: &str = "Day 1.\n";
const API: ([u8; 4], u16) = ([127, 0, 0, 1], 7700);

pub struct Laptop {
    pub host: Host,
    /// All that the peer finds in its environment.
    pub variables: Vec<(&'static str, String)>,
    process: Option<Process>,
    place: String,
    program: PathBuf,
    folder: PathBuf,
}

/// Returns how many seconds it took until `check` held. That must be fewer than so many.
pub fn within(seconds: u64, what: &str, mut check: impl FnMut() -> Result<bool>) -> Result<f64> {
    let (began, mut last) = (Instant::now(), Ok(false));
    while began.elapsed() < Duration::from_secs(seconds) {
        last = check();
        if matches!(last, Ok(true)) {
            return Ok(began.elapsed().as_secs_f64());
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    last.with_context(|| format!("not within {seconds} s: {what}"))?;
    bail!("not within {seconds} s: {what}")
}

/// Hex digits that are never the same twice, and compress to half their size at best.
pub fn noise(len: usize) -> String {
    static SEED: AtomicU64 = AtomicU64::new(0);
    let mut rng = SmallRng::seed_from_u64(SEED.fetch_add(1, Ordering::Relaxed));
    (0..len).filter_map(|_| char::from_digit(rng.random_range(0..16), 16)).collect()
}

impl Laptop {
    pub fn new(world: &World, name: &str, site: &str, host: Host) -> Laptop {
        let (place, folder) = (format!("--name {name} --site {site}"), world.folder.path().join(name));
        Laptop { host, variables: Vec::new(), process: None, place, program: world.program.clone(), folder }
    }

    /// It alone votes, so that a ship's outage holds up no invitation.
    pub fn found(mut self, options: &str) -> Result<Laptop> {
        self.says(&format!("init {} {options}", self.place))?;
        self.start()?;
        self.write(FIRST_LINE)?;
        let name = self.get("/v1/status")?["name"].take();
        self.says(&format!("voters {}", name.as_str().unwrap_or_default()))?;
        Ok(self)
    }

    pub fn join(self, inviter: &Laptop, options: &str) -> Result<Laptop> {
        let laptop = self.apply(inviter, options)?;
        laptop.is_admitted_within(PATIENCE)?;
        Ok(laptop)
    }

    /// Starts it with a ticket, and does not wait for what comes of that.
    pub fn apply(mut self, inviter: &Laptop, options: &str) -> Result<Laptop> {
        self.says(&format!("join {} {} {options}", inviter.says("invite")?, self.place))?;
        self.start().map(|()| self)
    }

    pub fn is_admitted_within(&self, seconds: u64) -> Result<f64> {
        let is_in = || Ok(self.get("/v1/status")?["state"] == "member" && self.shows(FIRST_LINE)?);
        within(seconds, "it joins", is_in).map_err(|why| why.context(self.account()))
    }

    pub fn says(&self, line: &str) -> Result<String> {
        let mut command = Command::new(&self.program);
        command.args(line.split_whitespace()).arg("--dir").arg(&self.folder).env_clear().envs(self.variables.clone());
        self.host.output(&mut command)
    }

    /// What `status` says, to go with a failure.
    fn account(&self) -> String {
        self.says("status").map_or_else(|why| why.to_string(), |status| format!("its status is\n{status}\n"))
    }

    pub fn start(&mut self) -> Result<()> {
        let adjust = |command: &mut Command| _ = command.env_clear().envs(self.variables.clone());
        let start = || Process::launch(&self.program, &self.folder, 1.0, &self.folder.with_extension("log"), adjust);
        self.process = Some(self.host.inside(start)?);
        within(PATIENCE, "it starts", || self.get("/v1/status").map(|_| true)).map(drop)
    }

    pub fn stop(&mut self) -> Result<()> {
        self.process.take().context("it is not running")?.stop()
    }

    pub fn restart(&mut self) -> Result<()> {
        self.stop().and_then(|()| self.start())
    }

    pub fn process(&self) -> Result<&Process> {
        self.process.as_ref().context("it is not running")
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        self.call(|api| api.get(path))
    }

    fn api(&self) -> Api {
        Api::with_patience(API.into(), self.folder.join("api-token"), Duration::from_secs(PATIENCE))
    }

    fn call(&self, request: impl FnOnce(Api) -> Result<Value, Failure> + Send) -> Result<Value> {
        self.host.inside(|| request(self.api()).map_err(|why| anyhow!(why)))
    }

    /// A WebSocket that nobody reads. "log" is open for as long as it is kept.
    pub fn open(&self) -> Result<TcpStream> {
        Ok(self.host.inside(|| self.api().socket("/v1/docs/log/live"))?.into_inner())
    }

    /// Adds to "log".
    pub fn write(&self, text: &str) -> Result<()> {
        self.call(|api| api.put("/v1/docs/log", &json!({})))?;
        self.call(|api| api.post("/v1/docs/log/append", &json!({"id": noise(16), "text": text}))).map(drop)
    }

    fn shows(&self, text: &str) -> Result<bool> {
        Ok(self.get("/v1/docs/log")?["text"].as_str().is_some_and(|log| log.contains(text)))
    }

    /// Makes a short edit, and returns how many seconds it took to show there. That must be fewer than so many.
    pub fn reaches(&self, reader: &Laptop, seconds: u64) -> Result<f64> {
        let line = format!("{}\n", noise(16));
        self.write(&line)?;
        within(seconds, "an edit arrives", || reader.shows(&line)).map_err(|why| why.context(self.account()))
    }

    /// Imports so many documents, each of which takes at least 2 kB of a link.
    pub fn pile_up(&self, documents: usize) -> Result<()> {
        let pile = self.folder.with_extension("pile");
        fs::create_dir(&pile)?;
        (0..documents).try_for_each(|number| fs::write(pile.join(format!("{number}.md")), noise(4000)))?;
        self.says(&format!("import {} --force", pile.display())).map(drop)
    }

    /// A number in `/v1/status`.
    pub fn count(&self, field: &str) -> Result<u64> {
        self.get("/v1/status")?[field].as_u64().with_context(|| format!("the status has no {field}"))
    }
}
