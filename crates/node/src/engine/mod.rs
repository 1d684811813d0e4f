//! Drives one peer. Each turn feeds it all the inputs that wait, polls it once, which is the group commit, and hands out
//! what comes back.
//!
//! The engine shares one thread with the HTTP server, since every request needs the peer anyway. The disk syncs on
//! another, and the end of each sync brings a turn, which hands out what was waiting for it.

mod awaits;
mod billing;
mod capture;
mod clients;
mod clock;
mod directory;
mod features;
mod handle;
mod history;
mod inviting;
mod outbox;
mod pipeline;
mod rationing;
mod respite;
mod share;
mod subscribers;
mod supervisor;
mod tick;
mod versions;
mod wire;

pub use clock::system_wall;
pub use features::{BackgroundNews, Spending};
pub use handle::Handle;
pub use history::Sample;
pub use outbox::{Inbox, Messages, Outbox, Progress, Share};
pub use pipeline::Pipeline;
pub use subscribers::SubscriberId;
pub use wire::bind;

use crate::bill::{self, Bill, Silence};
use crate::chronicle::{Chronicle, Keeper};
use crate::folder::{Contacts, Folder, Settings, guess_address};
use crate::ids::{Ids, RevisionTag};
use crate::live::FromPeer;
use crate::observation_log::{ObservationRecord, Writer};
use crate::problem::{Code, Problem};
use crate::transport::{Attempt, Event, Traffic, Transport, WIRE_FORMAT};
use crate::{heap, random, upgrade};
use anyhow::{Context, Result};
use billing::Billing;
use clients::{Clients, Waiter};
use clock::Clock;
use directory::Directory;
use driftline_protocol::api::{Output, Request, RevertSign, State};
use driftline_protocol::change::Index;
use driftline_protocol::config::Config;
use driftline_protocol::identity::{Key, PeerId, Profile};
use driftline_protocol::ledger::Ledger;
use driftline_protocol::network::named_shipmates;
use driftline_protocol::store::{DiskError, Mark};
use driftline_protocol::wait::{Cause, Wait, Work};
use driftline_protocol::{Inspector, Peer, take_capture};
use handle::{Command, Findings, Inspection};
use history::History;
use share::{TIME_FOR_COMMANDS, take_within};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use supervisor::Supervisor;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use versions::OtherVersions;
use wire::Wire;

/// As many again may have been taken from that queue. Beyond those, clients are not read.
const MAX_WAITING_COMMANDS: usize = 1024;
/// Under a steady stream of saves some are always unsynced. After so long the peer is inspected all the same, and the
/// findings wait for those.
const INSPECTIONS_PATIENCE: Duration = Duration::from_millis(250);

/// One peer with its socket, its disk and its clients. Nothing happens until it is [run](Engine::run).
pub struct Engine {
    folder: Folder,
    settings: Settings,
    profile: Profile,
    supervisor: Supervisor,
    wire: Wire,
    clock: Clock,
    billing: Billing,
    clients: Clients,
    features: features::Features,
    directory: Directory,
    history: History,
    keeper: Keeper,
    commands: mpsc::Receiver<Command>,
    own_handle: mpsc::WeakSender<Command>,
    /// The data could not be set aside, so this peer stays forked.
    stays_captured: bool,
    inspections: Vec<Inspection>,
    /// When the oldest of those came.
    inspections_came: Instant,
    /// What hands over the findings of inspections, each once the disk has got so far.
    findings: Vec<(Mark, Findings)>,
    /// The state and epoch that were last logged.
    logged: Option<(State, u64)>,
    /// The stable checkpoint that the observation file last named.
    observed_stable: Option<Index>,
    other_versions: OtherVersions,
    observation: Option<Writer>,
    job: Option<JoinHandle<()>>,
    /// When the next turn is due at the latest.
    wake_by: Instant,
}

/// All that an inspection can see.
pub struct NodeView<'a> {
    /// The protocol's own state.
    pub peer: Inspector<'a>,
    /// What this peer tells the fleet about itself.
    pub profile: &'a Profile,
    /// The address in the profile is a guess, and not from the settings.
    pub guesses_address: bool,
    /// The peer's clocks.
    pub clock: &'a Clock,
    /// What it has seen of itself since its start.
    pub history: &'a History,
    /// Its documents' earlier versions.
    pub chronicle: &'a Chronicle,
    /// Whom it would ask if it lost its disk.
    pub contacts: &'a Contacts,
    /// To and from other sites, since its start.
    pub traffic: Traffic,
    /// Its site's usage, and the rules for its link.
    pub bill: &'a Bill,
    /// Why it sends nothing to other sites, if that is so.
    pub silence: Option<Silence>,
    /// The rules for the link could not be written, so a restart would forget the newest.
    pub has_unsaved_rules: bool,
    /// What its user should know about the machine, in a sentence.
    pub trouble: Option<String>,
    /// The peer is a stand-in, which only serves reads.
    disk_has_failed: bool,
    transport: &'a Transport,
    directory: &'a Directory,
    /// How many the transport has.
    pub connections: usize,
    /// How many clients have a live socket.
    pub subscribers: usize,
    /// Since its start.
    pub saved_edits: u64,
    /// Since its start.
    pub disk_failures: u64,
}

impl NodeView<'_> {
    /// What the fleet has agreed, unless this peer is still joining.
    pub fn ledger(&self) -> Result<&Ledger, Problem> {
        self.peer.ledger().ok_or_else(|| Code::Joining.because("this peer is still joining"))
    }

    /// Those that are worth a word, each with how long it has lasted in the protocol's time.
    pub fn waits(&self) -> Vec<(Wait, Duration)> {
        self.history.waits.lasting(self.clock.now(), all_waits(&self.peer, self.disk_has_failed))
    }

    /// Each address that is being tried, with the name of whoever is sought there.
    pub fn attempts(&self) -> Vec<(String, Attempt)> {
        let attempts = self.transport.attempts().into_iter();
        attempts.filter_map(|attempt| Some((self.directory.contact(&attempt.key)?.name.clone(), attempt))).collect()
    }

    /// To and from one peer, since this one's start.
    pub fn traffic_with(&self, key: &Key) -> Traffic {
        self.transport.traffic_with(key)
    }

    /// What a peer was last seen to run, if this one has ever met it.
    pub fn wire_format_of(&self, key: &Key) -> Option<u8> {
        if *key == self.profile.key { Some(WIRE_FORMAT) } else { self.directory.wire_format(key) }
    }

    /// See [`NodeView::name_of`].
    pub fn names_of(&self, ids: &[PeerId]) -> Vec<String> {
        ids.iter().map(|id| self.name_of(*id)).collect()
    }

    /// Empty if the roster has no such peer.
    pub fn name_of(&self, id: PeerId) -> String {
        let member = self.peer.ledger().and_then(|ledger| ledger.roster().get(id));
        member.map(|member| member.profile.name.clone()).unwrap_or_default()
    }
}

fn all_waits(peer: &Inspector, disk_has_failed: bool) -> Vec<Wait> {
    if disk_has_failed { vec![Wait { work: Work::Delivery, reason: Cause::DiskFailed.into() }] } else { peer.waits() }
}

impl Engine {
    /// Binds the socket and opens the disk, inside a Tokio runtime. Timers run `clock_scale` times as fast as real time.
    pub fn open(
        folder: &Folder,
        settings: &Settings,
        clock_scale: f64,
        observation: Option<Writer>,
    ) -> Result<(Engine, Handle)> {
        let (secret, clock) = (folder.secret()?, Clock::new(clock_scale));
        let mut wire = Wire::open(&secret, settings, clock_scale)?;
        // The roster will say it all again.
        let contacts = upgrade::contacts(folder).inspect_err(|error| tracing::warn!("{error:#}")).unwrap_or_default();
        let directory = Directory::new(contacts, settings.addresses.clone(), &settings.site);
        wire.transport.set_addresses(directory.addresses());
        let (mut profile, guesses_address) =
            (settings.profile(secret.key(), wire.address()), settings.guesses_address());
        // The first turn guesses, once it can see what the roster has.
        if guesses_address {
            (profile.address, profile.local_address) = settings.addresses_by_guess(None);
        }
        let billing = Billing::open(folder, settings, &directory.contacts, &profile.key, &clock);
        (profile.metered, profile.rules_revision) = billing.declaration();
        wire.transport.set_silent(Instant::now(), billing.silence.is_some());
        let config = Config {
            secret,
            is_silent: billing.silence.is_some(),
            guesses_address,
            contacts: directory.keys(),
            disowned: directory.contacts.disowned.iter().map(|it| it.seal).collect(),
            is_bringing_home: capture::is_pending(folder),
            mates: directory.mates.clone(),
            invitation: directory.contacts.invitation,
            inviter: directory.contacts.inviter,
            invited_at: Index(directory.contacts.as_of),
            clock_scale: clock_scale.ceil() as u32,
            memory_budget_bytes: (settings.memory_budget_mib as usize) << 20,
            is_observed: observation.is_some(),
            folders: settings.selection(),
            ..Config::new(profile)
        };
        let keeper = Keeper::start(folder, u64::from(settings.history_mib) << 20, clock_scale)?;
        let (sender, commands) = mpsc::channel(MAX_WAITING_COMMANDS);
        let engine = Engine {
            folder: folder.clone(),
            settings: settings.clone(),
            profile: config.profile.clone(),
            supervisor: Supervisor::open(
                folder.clone(),
                config,
                observation.clone(),
                keeper.chronicle.clone(),
                &clock,
            )?,
            keeper,
            wire,
            history: History::new(clock.started, clock_scale),
            clock,
            billing,
            clients: Clients::default(),
            features: Default::default(),
            directory,
            commands,
            own_handle: sender.downgrade(),
            stays_captured: false,
            inspections: Vec::new(),
            inspections_came: Instant::now(),
            findings: Vec::new(),
            logged: None,
            observed_stable: None,
            other_versions: OtherVersions::default(),
            observation,
            job: None,
            wake_by: Instant::now(),
        };
        Ok((engine, Handle(sender)))
    }

    /// Where its socket is bound.
    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.wire.address())
    }

    /// Makes the caller the one listener on the background channel. It must keep up, since nothing bounds what waits for it.
    pub fn listen_in_background(&mut self) -> mpsc::UnboundedReceiver<BackgroundNews> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.features.listener = Some(sender);
        receiver
    }

    /// Follows [`Inspector::era_of_disk`]. It is None until the disk has been read.
    pub fn follow_era_of_disk(&self) -> tokio::sync::watch::Receiver<Option<u64>> {
        self.features.era.subscribe()
    }

    /// Runs until `stop`, or until the disk is beyond hope.
    pub async fn run(mut self, stop: impl Future<Output = ()>) -> Result<()> {
        let mut stop = std::pin::pin!(stop);
        let mut alarm = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let (mut commands, mut arrived, synced) = (VecDeque::new(), Vec::new(), self.supervisor.synced.clone());
        self.start_homecoming();
        loop {
            let began = Instant::now();
            self.turn(&mut commands)?;
            if self.job.is_none() {
                let job = self.supervisor.working().ok().and_then(Peer::take_job);
                self.job = job.map(|job| tokio::task::spawn_blocking(|| job.run()));
            }
            self.wake_by = if commands.is_empty() { self.deadline() } else { Instant::now() };
            let (connections, datagrams) =
                (self.wire.transport.connection_count(), std::mem::take(&mut self.wire.datagrams));
            let tick = tick::length(connections, datagrams, self.supervisor.config.clock_scale);
            // Work that is due already goes on without a pause.
            let rest_ends = (!tick.is_zero() && self.wake_by > Instant::now()).then_some(began + tick);
            self.wake_by = self.wake_by.max(rest_ends.unwrap_or(self.wake_by));
            // Lets answers go out, and new requests in, however busy the peer is.
            tokio::task::yield_now().await;
            alarm.as_mut().reset(self.wake_by.into());
            let (wire, room) = (&mut self.wire, MAX_WAITING_COMMANDS - commands.len());
            let packets = async {
                wire.readable().await;
                if let Some(at) = rest_ends.filter(|&at| at > Instant::now()) {
                    tokio::time::sleep_until(at.into()).await;
                }
            };
            tokio::select! {
                biased;
                () = &mut stop => return self.close(),
                Some(done) = async { Some(self.job.as_mut()?.await) } => {
                    self.job = None;
                    done.context("a background job failed")?;
                }
                1.. = self.commands.recv_many(&mut arrived, room) => commands.extend(arrived.drain(..)),
                () = synced.notified() => {}
                () = packets => {}
                () = &mut alarm => {}
            }
        }
    }

    fn deadline(&self) -> Instant {
        let now = Instant::now();
        let others = [
            self.wire.deadline(),
            self.clients.subscribers.deadline(now),
            Some(self.history.deadline),
            self.billing.deadline(),
        ];
        let deadline = others.into_iter().flatten().fold(self.supervisor.deadline(&self.clock), Instant::min);
        if self.clients.have_asked || self.may_inspect() { now } else { deadline }
    }

    fn may_inspect(&self) -> bool {
        let is_overdue = || self.inspections_came.elapsed() > INSPECTIONS_PATIENCE;
        !self.inspections.is_empty() && (!self.supervisor.awaits_a_promise() || is_overdue())
    }

    fn turn(&mut self, commands: &mut VecDeque<Command>) -> Result<()> {
        let now = Instant::now();
        let is_asked = !commands.is_empty();
        if self.clock.has_lost_time() | (is_asked && self.clock.has_lost_time_by_the_hardware()) {
            // What it remembers may be from a snapshot: ids that it has used since, and votes that it has cast.
            tracing::warn!("a clock has jumped ahead, so this peer starts afresh from its disk");
            self.supervisor.reopen(now, &self.clock);
            self.hand_out_last_outputs();
        }
        let has_slept = self.clock.has_slept();
        let has_stood_still = self.clock.is_long_past(self.wake_by) || has_slept;
        if let Ok(peer) = self.supervisor.working()
            && (is_asked || has_stood_still)
        {
            peer.guard_ids(
                self.clock.now(),
                u64::from_le_bytes(random()),
                has_stood_still.then_some(RevertSign::Standstill),
            );
        }
        if has_slept {
            tracing::info!("this machine has slept");
            self.wire.start_afresh(now);
        }
        self.leave_a_thief(now);
        let lives_on = self.supervisor.working().is_ok();
        let is_reopened = self.supervisor.retry(now, &self.clock)?;
        // Their marks mean nothing to the new store.
        self.findings.retain(|_| !is_reopened);
        match is_reopened {
            true if lives_on => self.clients.dismiss_subscribers(&mut self.supervisor, self.clock.now()),
            true => self.abandon(&Code::Busy.because("the disk was opened again; ask again")),
            false => {}
        }
        self.features.listen(&mut self.supervisor);
        let has_packets = self.take_packets(now);
        let stirred = has_packets || !commands.is_empty() || self.supervisor.deadline(&self.clock) <= now;
        self.take_commands(commands);
        self.clients.sweep(&mut self.supervisor, self.clock.now());
        self.guard_restoration(now);
        self.billing.enforce(&self.clock, &mut self.supervisor, &mut self.wire.transport);
        let durable = self.supervisor.durable();
        let committed = self.commit();
        let stirred = stirred || self.supervisor.durable() != durable;
        if let Err(error) = committed.and_then(|()| self.look(stirred)) {
            let (was_working, problem) = (self.supervisor.working().is_ok(), Problem::from(&error));
            self.supervisor.fail(error, &self.clock)?;
            self.hand_out_last_outputs();
            self.abandon(&problem);
            // Inspections wait for the stand-in, unless that is what has failed.
            if !was_working {
                self.inspections.drain(..).for_each(|it| (it.look)(Err(problem.clone()))());
            }
        }
        let spending = || Spending {
            is_metered: self.billing.is_metered(),
            is_near_budget: self.billing.bill.is_only_for_text(self.clock.wall()),
        };
        self.features.tell_listener(&mut self.supervisor, spending);
        self.wire.flush();
        Ok(())
    }

    /// See [`capture`].
    fn leave_a_thief(&mut self, now: Instant) {
        let proof = self.supervisor.working().ok().and_then(take_capture);
        let Some((proof, witness)) = proof.filter(|_| !self.stays_captured) else { return };
        tracing::warn!(witness = witness.name, "this peer has followed a revoked operator, and sets its data aside");
        self.supervisor.reopen(now, &self.clock);
        self.hand_out_last_outputs();
        let contacts = self.directory.contacts_after(&proof, &witness);
        if let Err(error) = self.folder.save_contacts(&contacts).and_then(|()| capture::set_data_aside(&self.folder)) {
            tracing::error!("cannot set the data aside: {error:#}");
            self.stays_captured = self.folder.data().exists();
        }
        self.directory = Directory::new(contacts, self.settings.addresses.clone(), &self.settings.site);
        self.wire.transport.set_addresses(self.directory.addresses());
        self.supervisor.config.contacts = self.directory.keys();
        self.supervisor.config.disowned.push(proof.seal);
        self.supervisor.config.is_bringing_home = true;
        self.start_homecoming();
    }

    fn start_homecoming(&self) {
        let thieves = Vec::from_iter(self.directory.contacts.disowned.iter().map(|it| it.by.0));
        let Some(engine) = self.own_handle.upgrade().filter(|_| !thieves.is_empty()).map(Handle) else { return };
        let (folder, key, runtime) = (self.folder.clone(), self.profile.key, tokio::runtime::Handle::current());
        std::thread::spawn(move || capture::Homecoming { engine, folder, key, thieves, runtime }.run());
    }

    /// Says whether there were any.
    fn take_packets(&mut self, now: Instant) -> bool {
        let events = self.wire.receive(now);
        let has_any = !events.is_empty();
        for (arrived, event) in events {
            let time = self.clock.time(arrived);
            match (event, self.supervisor.working()) {
                (Event::Packet { from, bytes }, _) if bill::is_gossip(&bytes) => {
                    self.billing.hear(now, from, &bytes, &mut self.wire.transport)
                }
                (Event::Packet { from, bytes }, Ok(peer)) => {
                    if self.wire.transport.is_silent() && self.wire.transport.is_mate(&from) {
                        driftline_protocol::note_aboard(peer, from);
                    }
                    peer.handle_packet(time, from, &bytes);
                    peer.take_newcomer().into_iter().for_each(|key| self.wire.transport.note_invited(key));
                }
                (Event::Reset { from }, Ok(peer)) => peer.handle_reset(time, from),
                (Event::Mismatch { from, wire_format }, _) => {
                    self.other_versions.hear(&mut self.directory, time, from, wire_format)
                }
                (_, Err(_)) => {}
            }
        }
        has_any
    }

    /// Leaves those that do not fit in this turn.
    fn take_commands(&mut self, commands: &mut VecDeque<Command>) {
        take_within(TIME_FOR_COMMANDS, commands, Instant::now, |command| self.take_command(command));
    }

    fn take_command(&mut self, command: Command) {
        let (supervisor, now) = (&mut self.supervisor, self.clock.now());
        match command {
            Command::Request(Request::Read { doc }, answer) => {
                self.clients.request(supervisor, now, Request::Read { doc: doc.clone() }, Waiter::Reader(doc, answer));
            }
            Command::Request(request, answer) => self.clients.request(supervisor, now, request, Waiter::Caller(answer)),
            Command::Submit(motion, answer) => self.clients.submit(supervisor, now, motion, answer),
            Command::Inspect(inspection) => {
                if self.inspections.is_empty() {
                    self.inspections_came = Instant::now();
                }
                self.inspections.push(inspection);
            }
            Command::Subscribe(outbox, answer) => drop(answer.send(Ok(self.clients.subscribers.add(outbox)))),
            Command::Live(subscriber, doc, request, done) => {
                self.clients.live_request(supervisor, now, subscriber, (doc, request), done)
            }
            Command::Refuse(subscriber, error) => self.clients.subscribers.tell(subscriber, &error),
            Command::RuleTheLink(order, answer) => {
                self.billing.obey(order, &self.clock);
                let _ = answer.send(Ok(()));
            }
            Command::FollowTables(answer) => drop(answer.send(Ok(self.features.edition.subscribe()))),
            Command::FollowTheList(answer) => drop(answer.send(Ok(self.features.list.subscribe()))),
            Command::SendInBackground(messages) => self.features.send(supervisor, messages),
            Command::SetWallOffset(seconds, answer) => {
                self.clock.wall_offset_seconds = seconds;
                self.keeper.chronicle.set_wall_offset(seconds);
                let _ = answer.send(Ok(()));
            }
        }
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        let mut outputs = Vec::new();
        self.clients.have_asked = false;
        if self.inspections.iter().any(|it| it.shows_text) {
            self.supervisor.working().into_iter().for_each(|peer| peer.gate.empty_in_next_poll());
        }
        self.supervisor.poll(&self.clock, &mut outputs)?;
        // First, because the outputs may name a member that has only just joined.
        let read = self.read_roster();
        self.hand_out(outputs);
        self.billing.settle(&self.clock, &mut self.wire.transport);
        read
    }

    /// For when the peer has been dropped.
    fn hand_out_last_outputs(&mut self) {
        self.findings.clear();
        let outputs = std::mem::take(&mut self.supervisor.last_outputs);
        self.hand_out(outputs);
    }

    fn read_roster(&mut self) -> Result<(), DiskError> {
        let Some(peer) = self.supervisor.inspect()? else { return Ok(()) };
        let seen = (peer.state(), peer.ledger().map_or(0, |ledger| ledger.epoch()));
        if self.logged.replace(seen) != self.logged {
            tracing::info!(state = ?seen.0, epoch = seen.1, "this peer's standing");
            self.observation
                .iter()
                .for_each(|observation| observation.write(&ObservationRecord::standing(seen.0, peer.ledger())));
        }
        if let (Some(observation), Some(stable)) = (&self.observation, peer.ledger().map(|it| it.stable().index))
            && self.observed_stable.replace(stable) != Some(stable)
        {
            observation.write(&ObservationRecord::Stable(stable));
        }
        self.wire.transport.take_reached().into_iter().for_each(|(key, at)| self.directory.note_reached(key, at));
        let has_changed = match peer.ledger() {
            Some(ledger) => self.directory.read(ledger, &self.profile, &self.folder),
            None => self.directory.read_shipmates(named_shipmates(peer.network())),
        };
        if has_changed {
            self.wire.transport.set_addresses(self.directory.addresses());
            self.supervisor.config.contacts = self.directory.keys();
            self.supervisor.config.mates.clone_from(&self.directory.mates);
            self.billing
                .set_mates(self.directory.mates.iter().copied().filter(|&key| key != self.profile.key).collect());
        }
        Ok(())
    }

    fn hand_out(&mut self, outputs: Vec<Output>) {
        let (now, time) = (Instant::now(), self.clock.now());
        for output in outputs {
            match output {
                Output::Packet { to, bytes } => self.wire.transport.send(now, to, bytes),
                Output::Reply { id, result } => {
                    self.clients.reply(&mut self.supervisor, time, id, result.map_err(Into::into))
                }
                Output::Decided { id, result } => self.clients.decided(id, result),
                Output::Changed { doc, revision, splices, runs, ids, edit_id } => {
                    self.clients.subscribers.tell_watchers(&doc, |doc, wants_runs| FromPeer::Change {
                        doc,
                        version: RevisionTag(revision),
                        patches: splices.iter().cloned().map(Into::into).collect(),
                        ids: ids.map(Ids),
                        id: edit_id.clone(),
                        author: ids.and_then(|ids| self.directory.name(PeerId::author_of(ids.start.stream))),
                        runs: wants_runs.then(|| runs.iter().copied().map(Ids).collect()),
                    });
                }
                Output::Closed { doc } => self.clients.subscribers.dismiss_watchers(&doc),
                Output::Observation(_) => {}
            }
        }
        self.wire.flush();
    }

    /// Serves everyone who only looks at the peer.
    fn look(&mut self, stirred: bool) -> Result<(), DiskError> {
        let now = Instant::now();
        let period_ended = self.history.tick(now);
        if period_ended {
            if self.wire.has_moved() {
                tracing::info!("this machine's network has changed");
                self.wire.start_afresh(now);
                self.supervisor.working().into_iter().for_each(|peer| peer.handle_move(self.clock.now()));
            }
            self.review_address()?;
            self.directory.save(&self.folder, Instant::now());
        }
        let guesses_address = self.supervisor.config.guesses_address;
        let may_inspect = self.may_inspect();
        let trouble = if may_inspect { self.trouble() } else { None };
        let (disk_failures, disk_has_failed) = (self.supervisor.failures, self.supervisor.working().is_err());
        let Some(mut peer) = self.supervisor.inspect()? else {
            let problem = self.supervisor.working().err().expect("a working peer can be inspected");
            self.inspections.drain(..).for_each(|it| (it.look)(Err(problem.clone()))());
            return Ok(());
        };
        self.clients.subscribers.review(now, &peer, stirred);
        self.features.review(&mut peer);
        if period_ended || *peer.network().contact() != self.history.contact {
            let arrivals = peer.network().contact().iter().filter(|&member| !self.history.contact.contains(member));
            for member in arrivals.filter_map(|member| peer.ledger()?.roster().get(member)) {
                self.directory.note_wire_format(member.profile.key, WIRE_FORMAT);
            }
            self.history.note_contact(&self.clock, &peer);
        }
        if period_ended {
            self.wire.transport.note_stalled(now, &peer.network().unanswering());
            self.history.record(now, self.clock.wall(), &peer.health(), self.wire.transport.traffic());
            self.history.waits.observe(self.clock.now(), &all_waits(&peer, disk_has_failed));
            heap::trim();
        }
        let mut node = NodeView {
            peer,
            profile: &self.profile,
            guesses_address,
            clock: &self.clock,
            history: &self.history,
            chronicle: &self.keeper.chronicle,
            contacts: &self.directory.contacts,
            traffic: self.wire.transport.traffic(),
            bill: &self.billing.bill,
            silence: self.billing.silence,
            has_unsaved_rules: self.billing.has_unsaved_rules(),
            trouble,
            disk_has_failed,
            transport: &self.wire.transport,
            directory: &self.directory,
            connections: self.wire.transport.connection_count(),
            subscribers: self.clients.subscribers.len(),
            saved_edits: self.clients.saved_edits,
            disk_failures,
        };
        let due = self.inspections.extract_if(.., |_| may_inspect);
        let findings: Vec<_> = due.map(|it| (it.look)(Ok(&mut node))).collect();
        // A read that failed shows only now, and what was made of it must not be seen.
        self.supervisor.inspect()?;
        // Before any further sync, which would let news overtake the outputs that it frees.
        let durable = self.supervisor.durable();
        self.clients.subscribers.release(durable, || self.supervisor.mark_for_showing());
        if may_inspect && !self.supervisor.awaits_a_promise() {
            self.supervisor.keep_promises()?;
        }
        let (promised, durable) = (self.supervisor.promised(), self.supervisor.durable());
        self.findings.extend(findings.into_iter().map(|it| (promised, it)));
        self.findings.extract_if(.., |(mark, _)| *mark <= durable).for_each(|(_, hand_over)| hand_over());
        Ok(())
    }

    /// Guesses again, since interfaces come and go.
    fn review_address(&mut self) -> Result<(), DiskError> {
        let Some(bound) = self.address().ok().filter(|_| self.supervisor.config.guesses_address) else { return Ok(()) };
        let in_roster =
            |peer: Inspector| peer.ledger()?.roster().by_key(&self.profile.key)?.profile.local_address.clone();
        let current = self.profile.local_address.clone().or(self.supervisor.inspect()?.and_then(in_roster));
        let guess = guess_address(bound, current.as_deref());
        if guess.is_some() && guess != self.profile.local_address {
            let (address, local_address) = self.settings.addresses_by_guess(guess);
            tracing::info!(address, local_address, "others are to dial this peer here");
            (self.profile.address, self.profile.local_address) = (address.clone(), local_address.clone());
            let (metered, rules_revision) = self.billing.declaration();
            self.supervisor.config.profile = Profile { metered, rules_revision, ..self.profile.clone() };
            if let Ok(peer) = self.supervisor.working() {
                peer.set_addresses(address, local_address);
            }
        }
        Ok(())
    }

    fn trouble(&mut self) -> Option<String> {
        let trouble =
            self.supervisor.trouble().or_else(|| self.other_versions.sentence(&self.directory, self.clock.now()));
        trouble.or_else(|| self.directory.contacts.disowned.first().and_then(|_| capture::sentence(&self.folder)))
    }

    /// A council that runs another version, or is beyond a silent link, seems lost from here, and to restore it would fork the fleet.
    fn guard_restoration(&mut self, now: Instant) {
        if !self.clients.is_restoring() {
            return;
        }
        let Ok(Some(peer)) = self.supervisor.inspect() else { return };
        let Some(ledger) = peer.ledger() else { return };
        let absent = ledger.voters().iter().filter(|&&voter| !peer.network().contact().contains(voter));
        let absent = absent.filter_map(|&voter| Some(&ledger.roster().get(voter)?.profile));
        let absent = Vec::from_iter(absent.filter(|it| it.key != self.profile.key));
        let is_absent = |key: &Key| absent.iter().any(|it| it.key == *key);
        let obstacle = if peer.network().is_silent() && absent.iter().any(|it| it.site != self.profile.site) {
            Some("this site is silent, by a pause, its schedule or its budget; lift that first".into())
        } else {
            self.other_versions.sentence_suspecting(&self.directory, self.clock.now(), is_absent)
        };
        if let Some(obstacle) = obstacle {
            let why = format!("the council may be alive among peers that this one cannot talk to: {obstacle}");
            return self.clients.refuse_restoring(&mut self.supervisor, &Code::Denied.because(why));
        }
        // A peer that has a neighbour dials nobody else, and so might never hear what the voters run.
        absent.iter().for_each(|it| self.wire.transport.knock(now, it.key));
    }

    fn abandon(&mut self, problem: &Problem) {
        self.clients.abandon(&mut self.supervisor, self.clock.now(), problem);
    }

    fn close(mut self) -> Result<()> {
        self.commands.close();
        let closed = self.supervisor.close();
        self.hand_out_last_outputs();
        closed.context("could not stop cleanly, though all that was saved is safe")?;
        self.wire.transport.close(Instant::now());
        self.wire.flush();
        self.billing.close(&self.clock, &self.wire.transport);
        Ok(())
    }
}
