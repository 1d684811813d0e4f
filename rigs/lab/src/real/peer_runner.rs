//! One peer's part in a run: its faults, its user, and the watch kept on both. Each peer runner has a thread to itself.

use super::host_runner::HostRunner;
use super::look;
use super::machine::Machine;
use super::record_file::{Entry, Held, Page};
use super::recorder::Recorder;
use super::setup::HostSetup;
use super::side_channel::Message;
use super::socket::Socket;
use super::user::User;
use crate::check::LastLook;
use crate::scenario::START;
use crate::timeline::{Action, Cue, Ending};
use anyhow::{Context, Result};
use driftline::http::status::Status;
use driftline_links::Lateness;
use driftline_node::live::FromPeer;
use driftline_protocol::time::Time;
use driftline_text::Splice;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;

/// How often the gauges are read, in real time.
const ROUND: Duration = Duration::from_secs(2);
const MINUTE: Duration = Duration::from_secs(60);

pub struct PeerRunner<'a> {
    setup: &'a HostSetup<'a>,
    host: &'a HostRunner<'a>,
    peer: usize,
    machine: Machine<'a>,
    socket: Option<Socket>,
    user: User<'a>,
    recorder: Recorder<'a>,
    inbox: UnboundedReceiver<Message>,
    ticket: Option<String>,
    /// Questions to the peer that the user does not wait for. One that a fault cuts short has no answer.
    samples: JoinSet<Result<Entry>>,
    late: Lateness,
}

impl<'a> PeerRunner<'a> {
    pub fn new(
        host: &'a HostRunner<'a>,
        peer: usize,
        machine: Machine<'a>,
        inbox: UnboundedReceiver<Message>,
    ) -> PeerRunner<'a> {
        let setup = host.setup;
        PeerRunner {
            setup,
            host,
            peer,
            machine,
            socket: None,
            user: User::new(&setup.load, peer, host.resumed.unwrap_or(START), setup.scenario.load_ends()),
            recorder: Recorder::new(host, peer),
            inbox,
            ticket: None,
            samples: JoinSet::new(),
            late: Lateness::default(),
        }
    }

    /// `past` is what earlier runners recorded. Whatever goes wrong fails the run, and the other peer runners play on.
    pub async fn perform(mut self, past: &[Page<'_>]) {
        let looked = async {
            self.play(past).await?;
            tokio::time::timeout(look::PATIENCE, self.last_look()).await.context("hangs")?
        };
        match looked.await {
            Ok(mut look) => {
                let before = &self.setup.scenario.past;
                look.removals.drain(..look.removals.len().min(before.returns + before.retired));
                let held = Held::new(std::mem::take(&mut look.have), self.setup.first_cut());
                self.recorder.write(Entry::Look(Box::new(look), held));
            }
            Err(error) => self.recorder.fail(self.host.clock.now(), format!("{error:#}")),
        }
        self.recorder.flush();
    }

    async fn play(&mut self, past: &[Page<'_>]) -> Result<()> {
        let (HostSetup { timeline, scenario, paths, .. }, clock) = (self.setup, self.host.clock);
        let mut cues: VecDeque<&Cue> = timeline.cues.iter().filter(|cue| self.is_concerned(&cue.action)).collect();
        if self.host.resumed.is_some() {
            self.take_over(past, &mut cues).await?;
        }
        let mut slices = self.host.slices_to_come().peekable();
        let (mut round, mut minute) = (START, START + MINUTE);
        self.connect().await?;
        self.flush().await;
        clock.sleep_until(START).await;
        loop {
            let now = clock.now();
            while let Some(cue) = cues.pop_front_if(|cue| cue.at <= now) {
                self.obey(&cue.action).await?;
                self.recorder.write(Entry::Obeyed);
                self.recorder.flush();
            }
            while let Some((slice, _)) = slices.next_if(|&(_, ends)| ends <= now) {
                self.end_slice(slice);
            }
            if now >= timeline.ends {
                return Ok(());
            }
            self.user.advance(clock.now(), self.machine.client().is_some(), &mut self.recorder);
            if round <= now {
                round = now + ROUND.mul_f64(scenario.clock_scale);
                self.machine.measure();
                self.user.ask_for_texts(false);
                self.read_testimony()?;
            }
            if minute <= now {
                // On a fast clock, a sample each minute would be most of a peer's work.
                minute = round.max(now + MINUTE);
                let client = self.machine.client().filter(|_| paths.is_calm(now, scenario.settle)).cloned();
                let sample = |client| async { look::memory_multiple(client).await.map(Entry::MemoryMultiple) };
                self.samples.extend(client.map(sample));
            }
            self.flush().await;

            let next_cue = cues.front().map_or(timeline.ends, |cue| cue.at);
            let next_slice = slices.peek().map_or(timeline.ends, |&(_, ends)| ends);
            let deadline = [round, minute, next_cue, next_slice].into_iter().fold(self.user.deadline(), Time::min);
            tokio::select! {
                late = clock.sleep_until(deadline) => self.late.record(late),
                Some(heard) = async { Some(self.socket.as_mut()?.next().await) } => match heard {
                    Some(message) => self.hear(message?)?,
                    None => self.recover().await?,
                },
                Some(message) = self.inbox.recv() => self.open(message),
                Some(Ok(Ok(sample))) = self.samples.join_next() => self.recorder.write(sample),
            }
        }
    }

    /// Puts the peer as the cues that were obeyed have left it. Those that fell due since are then obeyed in a rush.
    async fn take_over(&mut self, past: &[Page<'_>], cues: &mut VecDeque<&Cue>) -> Result<()> {
        let progress = self.recorder.recall(past)?;
        if let Some(mut observation_log) = self.machine.take_over(progress.observation_bytes_read).await? {
            self.recorder.read(&mut observation_log)?;
        }
        let mut runs = self.peer < self.setup.founders();
        for cue in cues.drain(..progress.cues_obeyed) {
            match cue.action {
                Action::Stop { .. } => runs = false,
                Action::Start { .. } => runs = true,
                Action::Pause { .. } | Action::Resume { .. } => {
                    self.machine.is_paused = matches!(cue.action, Action::Pause { .. });
                }
                Action::Clock { off_by_seconds, .. } => self.machine.set_clock(off_by_seconds).await?,
                _ => {}
            }
        }
        if runs { self.start_machine().await } else { Ok(()) }
    }

    fn open(&mut self, message: Message) {
        match message {
            Message::Awaited(awaited) => self.user.outbox.push(self.recorder.expect(awaited)),
            Message::Ticket { ticket, .. } => self.ticket = Some(ticket),
        }
    }

    async fn ticket(&mut self) -> Option<String> {
        let ends = self.host.clock.instant(self.setup.timeline.ends).into();
        while self.ticket.is_none() {
            let message = tokio::time::timeout_at(ends, self.inbox.recv()).await.ok()??;
            self.open(message);
        }
        self.ticket.take()
    }

    fn is_concerned(&self, action: &Action) -> bool {
        use Action::*;
        match *action {
            Stop { peer, .. } | Start { peer } | Pause { peer } | Resume { peer } => peer == self.peer,
            Backup { peer, .. } | Clock { peer, .. } => peer == self.peer,
            Join { ref peers, .. } => peers.contains(&self.peer),
            OldDisk { .. } | EmptyDisk { .. } => true,
            Link { .. } | SetLink { .. } | Partition { .. } | Remove { .. } | Return { .. } => false,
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
                self.recorder.write(Entry::BackedUp(number));
                self.machine.back_up(number)?;
            }
            // Edits that this peer holds now are not destroyed with the other's disk.
            Action::OldDisk { peer, .. } | Action::EmptyDisk { peer } if peer != self.peer => self.entrust().await?,
            Action::OldDisk { number, .. } => self.swap_disk(Some(number))?,
            Action::EmptyDisk { .. } => self.swap_disk(None)?,
            Action::Clock { off_by_seconds, .. } => self.machine.set_clock(off_by_seconds).await?,
            Action::Join { .. } => {
                let ticket = self.ticket().await.context("was never given a ticket")?;
                self.machine.join(&ticket)?;
            }
            _ => {}
        }
        Ok(())
    }

    async fn start(&mut self) -> Result<()> {
        self.start_machine().await?;
        self.connect().await
    }

    /// A start empties the observation file.
    async fn start_machine(&mut self) -> Result<()> {
        self.recorder.write(Entry::ObservationBytesRead(0));
        self.recorder.flush();
        self.machine.start().await
    }

    async fn connect(&mut self) -> Result<()> {
        if let Some(client) = self.machine.client() {
            self.socket = Some(Socket::open(client).await?);
            self.user.begin();
            self.user.outbox.extend(self.recorder.awaits());
        }
        Ok(())
    }

    async fn stop(&mut self, how: Ending) -> Result<()> {
        self.user.end_runs();
        if let Some(mut stopped) = self.machine.stop(how)? {
            self.recorder.read(&mut stopped.observation_log)?;
            if how == Ending::PowerLoss {
                self.recorder.write(Entry::WritesLost(self.machine.lose_unsynced()?));
            }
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
        self.recorder.fail(self.host.clock.now(), format!("closed its socket or crashed: {words}"));
        self.socket = None;
        self.stop(Ending::Kill).await?;
        self.start().await
    }

    fn swap_disk(&mut self, backup: Option<usize>) -> Result<()> {
        self.user.give_up_edits();
        self.recorder.write(Entry::LostDisk { backup });
        self.machine.swap_disk(backup)
    }

    async fn entrust(&mut self) -> Result<()> {
        if let Some(client) = self.machine.client() {
            let held = Held::new(look::holdings(client).await?.0, self.setup.first_cut());
            self.recorder.write(Entry::Entrusted(held));
        }
        Ok(())
    }

    fn end_slice(&mut self, slice: usize) {
        self.machine.measure();
        let (reading, late) = (self.machine.gauge.take(), Box::new(std::mem::take(&mut self.late)));
        self.recorder.write(Entry::Reading { slice, reading, late });
        let census = move |Status { markers, in_contact, .. }| Entry::Census { slice, markers, in_contact };
        let ask = |client| async move { look::status(&client).await.map(census) };
        self.samples.extend(self.machine.client().cloned().map(ask));
    }

    fn read_testimony(&mut self) -> Result<()> {
        self.machine.running.iter_mut().try_for_each(|running| self.recorder.read(&mut running.observation_log))
    }

    /// The record comes first, so that it has every edit that the peer was asked for.
    async fn flush(&mut self) {
        self.recorder.flush();
        match &mut self.socket {
            Some(socket) if !self.machine.is_paused && !self.user.outbox.is_empty() => {
                socket.send(self.user.outbox.drain(..)).await;
            }
            Some(_) => {}
            None => self.user.outbox.clear(),
        }
    }

    fn hear(&mut self, message: FromPeer) -> Result<()> {
        let (now, recorder) = (self.host.clock.now(), &mut self.recorder);
        match message {
            FromPeer::Text { doc, text, version, run, .. } => {
                if !self.host.setup.scenario.load.bare {
                    self.user.hear_run(run);
                }
                self.user.hear_text(now, &doc, &text, version, recorder);
            }
            FromPeer::Change { doc, version, patches, id, .. } => {
                let splices: Vec<Splice> = patches.into_iter().map(Splice::from).collect();
                let heard = self.user.hear_change(&doc, version, &splices, id.as_deref());
                heard.unwrap_or_else(|what| recorder.fail(now, what));
            }
            FromPeer::Saved { id, ids, .. } => {
                self.read_testimony()?;
                let edit =
                    self.user.take_answered(&id).with_context(|| format!("saved {id}, which was not waiting"))?;
                self.recorder.saved(now, edit, ids.0);
            }
            FromPeer::Shown { tag, at_micros } => {
                let at = self.host.clock.at_unix_micros(at_micros);
                if at <= self.setup.timeline.ends {
                    self.recorder.shown(tag, at);
                }
            }
            FromPeer::Error { doc, id, code, detail, .. } => {
                if !self.user.hear_error(now, &doc.unwrap_or_default(), id.as_deref(), code, recorder) {
                    recorder.fail(now, format!("{}: {detail}", crate::check::REJECTED));
                }
            }
            FromPeer::State { .. } => {}
        }
        Ok(())
    }

    /// No packets pass any more, so a peer that is down can be started and asked what its disk holds.
    async fn last_look(&mut self) -> Result<LastLook> {
        let island = self.setup.paths.islands(self.setup.timeline.ends)[self.peer];
        self.machine.resume().await?;
        if self.machine.running.is_none() {
            self.start_machine().await?;
        }
        let client = self.machine.client().expect("it was just started").clone();
        let status = look::status(&client).await?;
        if island.is_some() {
            self.recorder.write(Entry::MemoryMultiple(look::memory_multiple(client.clone()).await?));
        }

        self.user.ask_for_texts(true);
        self.flush().await;
        while let Some(socket) = self.socket.as_mut().filter(|_| self.user.is_due_texts()) {
            let message = socket.next().await.context("closed its socket at the end")??;
            self.hear(message)?;
            // An answer to an earlier edit can make the user ask for a text again.
            self.flush().await;
        }
        self.read_testimony()?;
        let _turn = self.host.turns_to_look.acquire().await?;
        look::last_look(&client, status, island, &self.recorder.saved, self.recorder.naming).await
    }
}
