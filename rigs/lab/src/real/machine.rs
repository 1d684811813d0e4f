//! One peer's process and disk, and all that a scenario can do to them.

use super::gauge::Gauge;
use super::setup::HostSetup;
use crate::past;
use crate::timeline::{Action, Ending};
use anyhow::{Context, Result, ensure};
use driftline::Client;
use driftline::local::Process;
use driftline_node::Folder;
use driftline_node::observation_log::Reader;
use driftline_powercut::{Watch, slow_syncs};
use serde_json::{Value, json};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

pub struct Running {
    pub process: Process,
    pub client: Client,
    pub observation_log: Reader,
}

pub struct Machine<'a> {
    setup: &'a HostSetup<'a>,
    peer: usize,
    folder: Folder,
    /// Only where the scenario needs to know what is synced, because it slows each write.
    watch: Option<Watch>,
    pub running: Option<Running>,
    pub is_paused: bool,
    clock_off_by_seconds: i64,
    pub gauge: Gauge,
}

impl<'a> Machine<'a> {
    pub fn new(setup: &'a HostSetup<'a>, peer: usize) -> Machine<'a> {
        let folder = Folder::new(&setup.folder(peer));
        let gauge = Gauge::new(folder.data());
        let (watch, running) = (None, None);
        Machine { setup, peer, folder, watch, running, is_paused: false, clock_off_by_seconds: 0, gauge }
    }

    /// The peer's API, if it can answer now.
    pub fn client(&self) -> Option<&Client> {
        self.running.as_ref().filter(|_| !self.is_paused).map(|running| &running.client)
    }

    /// Prepares the folder of a new peer, as its user would.
    pub fn join(&self, ticket: &str) -> Result<()> {
        let settings = self.setup.settings(self.peer);
        let mut command = std::process::Command::new(&self.setup.program);
        command.args(["join", ticket, "--name", &settings.name, "--site", &settings.site]);
        let output = command.arg("--dir").arg(self.setup.folder(self.peer)).output()?;
        ensure!(output.status.success(), "cannot join: {}", String::from_utf8_lossy(&output.stderr));
        self.folder.save_settings(&settings)
    }

    /// Takes over from an earlier runner, once the peer that it left has stopped. Returns what was left unread.
    pub async fn take_over(&self, observation_bytes_read: u64) -> Result<Option<Reader>> {
        if self.folder.holds_a_peer() {
            while self.folder.lock().is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            self.folder.save_settings(&self.setup.settings(self.peer))?;
        }
        Ok(Reader::resume(&self.setup.observation_file(self.peer), observation_bytes_read).ok())
    }

    pub async fn start(&mut self) -> Result<()> {
        let (setup, observation_file) = (self.setup, self.setup.observation_file(self.peer));
        let needs_watch = |action: &Action| match *action {
            Action::Stop { peer, how: Ending::PowerLoss } | Action::Backup { peer, .. } => peer == self.peer,
            _ => false,
        };
        if self.watch.is_none() && setup.timeline.cues.iter().any(|cue| needs_watch(&cue.action)) {
            self.watch = Some(Watch::new(&self.folder.data(), &self.beside("undo"))?);
        }
        let observation_log = Reader::create(&observation_file, past::first_living_stream(&setup.scenario.past))?;
        let log = setup.places.logs.join(format!("{}.log", setup.name(self.peer)));
        let (library, mut slowed) = (self.beside("so"), Ok(()));
        let mut process =
            Process::start(&setup.program, &setup.folder(self.peer), setup.scenario.clock_scale, &log, |command| {
                command.arg("--adjustable-clock").arg("--witness").arg(&observation_file);
                let times = setup
                    .scenario
                    .sync
                    .map(|(least, most)| [least, most].map(|it| it.div_f64(setup.scenario.clock_scale)));
                slowed = times.map_or(Ok(()), |times| slow_syncs(command, &library, times.into()));
                self.watch.iter().for_each(|watch| watch.prepare(command));
            })?;
        slowed?;
        let client = process.ready().await?;
        self.running = Some(Running { process, client, observation_log });
        let was_paused = std::mem::take(&mut self.is_paused);
        self.show_clock().await?;
        if was_paused { self.pause() } else { Ok(()) }
    }

    /// Returns what was running, whose observation log may not all have been read.
    pub fn stop(&mut self, how: Ending) -> Result<Option<Running>> {
        self.measure();
        let Some(mut running) = self.running.take() else { return Ok(None) };
        match how {
            Ending::Clean => running.process.stop()?,
            Ending::Kill | Ending::PowerLoss => running.process.kill(),
        }
        Ok(Some(running))
    }

    /// Returns how many writes were lost.
    pub fn lose_unsynced(&self) -> Result<usize> {
        Ok(self.watch.as_ref().map_or(Ok(0), Watch::lose_unsynced)?)
    }

    pub fn pause(&mut self) -> Result<()> {
        self.is_paused = true;
        self.running.iter().try_for_each(|running| running.process.freeze())
    }

    pub async fn resume(&mut self) -> Result<()> {
        self.is_paused = false;
        self.running.iter().try_for_each(|running| running.process.thaw())?;
        self.show_clock().await
    }

    pub async fn set_clock(&mut self, off_by_seconds: i64) -> Result<()> {
        self.clock_off_by_seconds = off_by_seconds;
        self.show_clock().await
    }

    async fn show_clock(&self) -> Result<()> {
        let Some(client) = self.client() else { return Ok(()) };
        client.put::<Value>("/v1/clock", &json!({"offset_seconds": self.clock_off_by_seconds})).await.map(drop)
    }

    pub fn back_up(&self, number: usize) -> Result<()> {
        // A peer that has yet to join has an empty disk.
        let Some(watch) = &self.watch else { return Ok(fs::create_dir(self.backup(number))?) };
        let busy = self.running.iter().filter(|_| !self.is_paused);
        busy.clone().try_for_each(|running| running.process.freeze())?;
        watch.copy_synced(&self.backup(number))?;
        busy.clone().try_for_each(|running| running.process.thaw())
    }

    /// Puts in that backup, or else an empty disk.
    pub fn swap_disk(&self, backup: Option<usize>) -> Result<()> {
        let data = self.folder.data();
        if data.exists() {
            fs::remove_dir_all(&data)?;
        }
        backup.iter().try_for_each(|&number| fs::rename(self.backup(number), &data)).context("no such backup")?;
        Ok(self.watch.iter().try_for_each(Watch::forget)?)
    }

    pub fn measure(&mut self) {
        self.gauge.read(self.running.as_ref().map(|running| running.process.id()));
    }

    fn backup(&self, number: usize) -> PathBuf {
        self.beside(&format!("backup-{number}"))
    }

    fn beside(&self, what: &str) -> PathBuf {
        self.setup.places.peers.join(format!("{}.{what}", self.setup.name(self.peer)))
    }
}
