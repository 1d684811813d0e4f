//! A peer on a host of its own, with the default ports. It is used only through its commands and its API.

use crate::host::{Host, Running};
use crate::world::World;
use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// For what a case only prepares.
pub const PATIENCE: u64 = 120;
/// What the founder writes in the document "log".
const FIRST_LINE: &str = "Day 1.\n";
const API: &str = "127.0.0.1:7700";

pub struct Laptop {
    pub host: Host,
    /// All that the peer finds in its environment.
    pub variables: Vec<(&'static str, String)>,
    process: Option<Running>,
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

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(line.split_whitespace()).arg("--dir").arg(&self.folder).env_clear().envs(self.variables.clone());
        command
    }

    pub fn says(&self, line: &str) -> Result<String> {
        self.host.output(&mut self.command(line))
    }

    /// What `status` says, to go with a failure.
    fn account(&self) -> String {
        self.says("status").map_or_else(|why| why.to_string(), |status| format!("its status is\n{status}\n"))
    }

    pub fn start(&mut self) -> Result<()> {
        // In our own process group, a paused peer would be hung up on when the shell that began this run exits.
        let mut command = self.command("run --until-stdin-closes");
        self.process = Some(self.host.start(command.stdin(Stdio::piped()).process_group(0))?);
        within(PATIENCE, "it starts", || self.get("/v1/status").map(|_| true)).map(drop)
    }

    pub fn stop(&mut self) -> Result<()> {
        self.signal(Signal::SIGTERM)?;
        self.process.take().context("it is not running")?.0.wait()?;
        Ok(())
    }

    pub fn restart(&mut self) -> Result<()> {
        self.stop().and_then(|()| self.start())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let process = self.process.as_ref().context("it is not running")?;
        Ok(kill(Pid::from_raw(process.0.id().try_into()?), signal)?)
    }

    pub fn get(&self, path: &str) -> Result<Value> {
        self.call("GET", path, &Value::Null)
    }

    fn authorization(&self) -> Result<String> {
        Ok(format!("Bearer {}", fs::read_to_string(self.folder.join("api-token"))?.trim()))
    }

    fn call(&self, method: &str, path: &str, body: &Value) -> Result<Value> {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("http://{API}{path}"))
            .header("Authorization", self.authorization()?)
            .header("Content-Type", "application/json")
            .body(if body.is_null() { String::new() } else { body.to_string() })?;
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(PATIENCE)));
        let reply = self.host.inside(|| Ok(config.build().new_agent().run(request)?.body_mut().read_to_vec()?))?;
        Ok(serde_json::from_slice(&reply)?)
    }

    /// A WebSocket that nobody reads. "log" is open for as long as it is kept.
    pub fn open(&self) -> Result<TcpStream> {
        let mut socket = self.host.inside(|| Ok(TcpStream::connect(API)?))?;
        let request = format!(
            "GET /v1/docs/log/live HTTP/1.1\r\nHost: {API}\r\nAuthorization: {}\r\nConnection: Upgrade\r\n\
             Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
            self.authorization()?
        );
        socket.write_all(request.as_bytes())?;
        let mut status = [0; 12];
        socket.read_exact(&mut status)?;
        ensure!(&status == b"HTTP/1.1 101", "no WebSocket: {}", String::from_utf8_lossy(&status));
        Ok(socket)
    }

    /// Adds to "log".
    pub fn write(&self, text: &str) -> Result<()> {
        self.call("PUT", "/v1/docs/log", &Value::Null)?;
        self.call("POST", "/v1/docs/log/append", &json!({"id": noise(16), "text": text})).map(drop)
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
