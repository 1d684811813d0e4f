//! One peer's part in a run: its faults, its user, and the watch kept on both. Each seat has a thread to itself.

use super::clerk::{Awaited, Clerk};
use super::gauge::{Gauge, Work};
use super::machine::Machine;
use super::socket::Socket;
use super::stage::Stage;
use super::user::User;
use super::{Cast, look, operator};
use crate::check::{Backup, LastLook};
use crate::scenario::START;
use crate::timeline::{Action, Cue, Ending};
use anyhow::{Context, Result};
use driftline::live::FromPeer;
use driftline_protocol::time::Time;
use driftline_text::Splice;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;

/// How often the gauges are read, in real time.
const ROUND: Duration = Duration::from_secs(2);
const MINUTE: Duration = Duration::from_secs(60);

pub struct Outcome {
    pub clerk: Clerk,
    pub look: Option<LastLook>,
    pub gauge: Gauge,
    /// The work that the peer had done at each round, the first being at the start.
    pub work: Vec<(Time, Work)>,
    pub memory_multiple: Option<f64>,
    pub writes_lost: usize,
    /// By how many real seconds each wake of this thread was late.
    pub late_seconds: Vec<f64>,
}

pub struct Seat<'a> {
    stage: &'a Stage<'a>,
    cast: &'a Cast<'a>,
    peer: usize,
    machine: Machine<'a>,
    socket: Option<Socket>,
    user: User<'a>,
    clerk: Clerk,
    backups: BTreeMap<usize, Backup>,
    memory_samples: JoinSet<Result<f64>>,
    work: Vec<(Time, Work)>,
    late_seconds: Vec<f64>,
}

impl<'a> Seat<'a> {
    pub fn new(stage: &'a Stage<'a>, cast: &'a Cast<'a>, peer: usize, machine: Machine<'a>) -> Seat<'a> {
        Seat {
            stage,
            cast,
            peer,
            machine,
            socket: None,
            user: User::new(&stage.load, peer, stage.scenario.load_ends()),
            clerk: Clerk::new(peer, stage.name(peer), stage.scenario.seed),
            backups: BTreeMap::new(),
            memory_samples: JoinSet::new(),
            work: Vec::new(),
            late_seconds: Vec::new(),
        }
    }

    /// Whatever goes wrong fails the run, and the other seats play on.
    pub async fn perform(mut self, inbox: UnboundedReceiver<Awaited>) -> Outcome {
        let played = self.play(inbox).await;
        self.machine.measure();
        let gauge = self.machine.gauge.clone();
        self.work.push((self.stage.timeline.ends, gauge.work));
        let looked = match played {
            Ok(()) => tokio::time::timeout(look::PATIENCE, self.last_look()).await.context("hangs").flatten(),
            Err(error) => Err(error),
        };
        let now = self.cast.clock.now();
        let look = looked.inspect_err(|error| self.clerk.record.fail(now, format!("{error:#}"))).ok();
        // A sample that a fault cut short is no sample.
        let samples = std::iter::from_fn(|| self.memory_samples.try_join_next()).flatten().flatten();
        let memory_multiple = samples.chain(look.iter().filter_map(|(_, multiple)| *multiple)).reduce(f64::max);
        let Seat { clerk, work, late_seconds, machine: Machine { writes_lost, .. }, .. } = self;
        let look = look.map(|(look, _)| look);
        Outcome { clerk, look, gauge, work, memory_multiple, writes_lost, late_seconds }
    }

    async fn play(&mut self, mut inbox: UnboundedReceiver<Awaited>) -> Result<()> {
        let (Stage { timeline, scenario, paths, .. }, clock) = (self.stage, self.cast.clock);
        let mut cues: VecDeque<&Cue> = timeline.cues.iter().filter(|cue| self.is_concerned(&cue.action)).collect();
        let (mut round, mut minute) = (START, START + MINUTE);
        self.connect().await?;
        self.flush().await;
        clock.sleep_until(START).await;
        loop {
            let now = clock.now();
            while let Some(cue) = cues.pop_front_if(|cue| cue.at <= now) {
                self.obey(&cue.action).await?;
            }
            if now >= timeline.ends {
                return Ok(());
            }
            self.user.advance(clock.now(), self.machine.client().is_some(), &mut self.clerk.record);
            if round <= now {
                round = now + ROUND.mul_f64(scenario.clock_scale);
                self.do_round(now)?;
            }
            if minute <= now {
                minute = minute + MINUTE;
                let client = self.machine.client().filter(|_| paths.is_calm(now, scenario.settle)).cloned();
                self.memory_samples.extend(client.map(look::memory_multiple));
            }
            self.flush().await;

            let next_cue = cues.front().map_or(timeline.ends, |cue| cue.at);
            let deadline = [round, minute, next_cue, timeline.ends].into_iter().fold(self.user.deadline(), Time::min);
            tokio::select! {
                late = clock.sleep_until(deadline) => self.late_seconds.push(late.as_secs_f64()),
                Some(heard) = async { Some(self.socket.as_mut()?.next().await) } => match heard {
                    Some(message) => self.hear(message?)?,
                    None => self.recover().await?,
                },
                Some(awaited) = inbox.recv() => {
                    self.clerk.awaited.push(awaited);
                    self.user.outbox.extend(self.clerk.awaits(self.clerk.awaited.len() - 1));
                }
            }
        }
    }

    fn is_concerned(&self, action: &Action) -> bool {
        use Action::*;
        match *action {
            Stop { peer, .. } | Start { peer } | Pause { peer } | Resume { peer } => peer == self.peer,
            Backup { peer, .. } | Clock { peer, .. } => peer == self.peer,
            Join { ref peers, .. } => peers.contains(&self.peer),
            OldDisk { .. } | EmptyDisk { .. } => true,
            Link { .. } | Partition { .. } | Remove { .. } | Return { .. } => false,
        }
    }

    async fn obey(&mut self, action: &Action) -> Result<()> {
        match *action {
            Action::Stop { how, .. } => self.stop(how).await?,
            Action::Start { .. } => self.start().await?,
            Action::Pause { .. } => {
                self.user.end_runs();
                self.machine.pause()?;
            }
            Action::Resume { .. } => {
                self.machine.resume().await?;
                if self.socket.is_none() {
                    self.connect().await?;
                }
            }
            Action::Backup { number, .. } => {
                self.entrust().await?;
                self.backups.insert(number, self.clerk.record.backup());
                self.machine.back_up(number)?;
            }
            // Edits that this peer holds now are not destroyed with the other's disk.
            Action::OldDisk { peer, .. } | Action::EmptyDisk { peer } if peer != self.peer => self.entrust().await?,
            Action::OldDisk { number, .. } => self.swap_disk(Some(number))?,
            Action::EmptyDisk { .. } => self.swap_disk(None)?,
            Action::Clock { off_by_seconds, .. } => self.machine.set_clock(off_by_seconds).await?,
            Action::Join { via, .. } => {
                let ends = self.cast.clock.instant(self.stage.timeline.ends).into();
                let ticket = tokio::time::timeout_at(ends, operator::invite(self.stage, via)).await;
                self.machine.join(&ticket.context("was never given a ticket")?)?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn start(&mut self) -> Result<()> {
        self.machine.start().await?;
        self.connect().await
    }

    async fn connect(&mut self) -> Result<()> {
        if let Some(client) = self.machine.client() {
            self.socket = Some(Socket::open(client).await?);
            self.user.begin();
            self.user.outbox.extend(self.clerk.awaits(0));
        }
        Ok(())
    }

    async fn stop(&mut self, how: Ending) -> Result<()> {
        self.user.end_runs();
        if let Some(mut stopped) = self.machine.stop(how)? {
            self.clerk.read(self.cast, &mut stopped.testimony)?;
        }
        // What it said before it ended still counts.
        if let Some(mut socket) = self.socket.take() {
            while let Some(message) = socket.next().await {
                self.hear(message?)?;
            }
        }
        Ok(())
    }

    /// The socket closed, and the scenario did not ask for that.
    async fn recover(&mut self) -> Result<()> {
        let words = self.machine.running.as_ref().map(|running| running.process.last_words()).unwrap_or_default();
        self.clerk.record.fail(self.cast.clock.now(), format!("closed its socket or crashed: {words}"));
        self.socket = None;
        self.stop(Ending::Kill).await?;
        self.start().await
    }

    fn swap_disk(&mut self, backup: Option<usize>) -> Result<()> {
        self.user.give_up_edits();
        self.clerk.record.lose_disk(backup.and_then(|number| self.backups.remove(&number)).unwrap_or_default());
        self.machine.swap_disk(backup)
    }

    async fn entrust(&mut self) -> Result<()> {
        if let Some(client) = self.machine.client() {
            self.clerk.record.entrust(&look::holdings(client).await?.0);
        }
        Ok(())
    }

    fn do_round(&mut self, now: Time) -> Result<()> {
        self.machine.measure();
        self.work.push((now, self.machine.gauge.work));
        self.user.ask_for_texts(false);
        self.read_testimony()
    }

    fn read_testimony(&mut self) -> Result<()> {
        self.machine.running.iter_mut().try_for_each(|running| self.clerk.read(self.cast, &mut running.testimony))
    }

    async fn flush(&mut self) {
        match &mut self.socket {
            Some(socket) if !self.machine.is_paused && !self.user.outbox.is_empty() => {
                socket.send(self.user.outbox.drain(..)).await;
            }
            Some(_) => {}
            None => self.user.outbox.clear(),
        }
    }

    fn hear(&mut self, message: FromPeer) -> Result<()> {
        let (now, record) = (self.cast.clock.now(), &mut self.clerk.record);
        match message {
            FromPeer::Text { doc, text, version, .. } => self.user.hear_text(now, &doc, &text, version, record),
            FromPeer::Change { doc, version, patches, id, .. } => {
                let splices: Vec<Splice> = patches.into_iter().map(Splice::from).collect();
                let heard = self.user.hear_change(&doc, version, &splices, id.as_deref());
                heard.unwrap_or_else(|what| record.fail(now, what));
            }
            FromPeer::Saved { id, ids, .. } => {
                self.read_testimony()?;
                let edit =
                    self.user.take_answered(&id).with_context(|| format!("saved {id}, which was not waiting"))?;
                self.clerk.saved(self.cast, now, edit, ids.0);
            }
            FromPeer::Shown { tag, at_micros } => {
                let at = self.cast.clock.at_unix_micros(at_micros);
                if at <= self.stage.timeline.ends {
                    self.clerk.shown(tag, at);
                }
            }
            FromPeer::Error { doc, id, code, detail, .. } => {
                if !self.user.hear_error(now, &doc.unwrap_or_default(), id.as_deref(), code, record) {
                    record.fail(now, format!("rejected a valid request: {detail}"));
                }
            }
            FromPeer::State { .. } => {}
        }
        Ok(())
    }

    /// No packets pass any more, so a peer that is down can be started and asked what its disk holds.
    async fn last_look(&mut self) -> Result<(LastLook, Option<f64>)> {
        let island = self.stage.paths.islands(self.stage.timeline.ends)[self.peer];
        self.machine.resume().await?;
        if self.machine.running.is_none() {
            self.machine.start().await?;
        }
        let client = self.machine.client().expect("it was just started").clone();
        let status = look::status(&client).await?;
        let multiple = if island.is_some() { Some(look::memory_multiple(client.clone()).await?) } else { None };

        self.user.ask_for_texts(true);
        self.flush().await;
        while let Some(socket) = self.socket.as_mut().filter(|_| self.user.is_due_texts()) {
            let message = socket.next().await.context("closed its socket at the end")??;
            self.hear(message)?;
        }
        self.read_testimony()?;
        let _turn = self.cast.turns_to_look.acquire().await?;
        Ok((look::last_look(&client, status, island, &self.clerk.record).await?, multiple))
    }
}
