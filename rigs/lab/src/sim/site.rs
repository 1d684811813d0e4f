//! One site of a scenario: its machines, their users and its link. It knows other sites only by the events that they send.

use super::World;
use super::gauges::{self, ReturnGauge, Sample, Sweep};
pub use super::network::RemoteEvent;
use super::network::{Event, Packet, SiteNetwork};
use super::user::User;
use crate::check::LastLook;
use crate::host::{Backup, Host, Order, Processor};
use crate::link::LinkControl;
use crate::load::Run;
use crate::scenario::START;
use crate::timeline::{Action, Conditions, Ending};
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// What the kernel holds for a frozen process: about a default socket buffer.
const FROZEN_PACKETS: usize = 128;
const WEIGH_EVERY: Duration = Duration::from_secs(60);

pub struct Machine<'w> {
    pub host: Host,
    pub user: User<'w>,
    /// While it is paused, the packets that wait for it.
    frozen: Option<Vec<Packet>>,
    backups: BTreeMap<usize, Backup>,
    /// The checker knows what had arrived on its disk before this time.
    unseen_since: Time,
    /// For how long it had computed when the fleet was to have come to rest.
    pub computed_before_rest: Duration,
}

pub struct Site<'w> {
    world: &'w World,
    number: usize,
    pub machines: Vec<Machine<'w>>,
    /// When to poll each machine. Apart from them, because it is scanned at every event.
    deadlines: Vec<Time>,
    pub network: SiteNetwork<'w>,
    runs: Vec<Run>,
    conditions: Conditions,
    link_control: LinkControl,
    pub events: u64,
    pub series: Vec<Sample>,
    /// Both ways on its link, until the load ended.
    pub bytes_under_load: u64,
    /// The worst memory multiple, and where and when it was.
    pub heaviest: Option<(f64, String)>,
    /// For each removal that was asked for here, by its cue: whether status named the peers as blockers.
    pub named_blockers: Vec<(usize, bool)>,
    pub returns: Vec<ReturnGauge>,
    /// For each return, by its cue and peer: the oldest admission that will do, by the rosters here.
    pub admissions_due: Vec<((usize, usize), Index)>,
}

impl<'w> Site<'w> {
    /// Starts the founding members, with nothing for them to do yet.
    pub fn new(world: &'w World, number: usize) -> Site<'w> {
        let layout = &world.timeline.layout;
        let boot = |&peer: &usize| {
            let (mut host, mut user) = (Host::new(&world.setup, peer), User::new(world, peer));
            world.scenario.sync.into_iter().for_each(|(least, most)| host.set_sync_time(least, most));
            if layout.peers[peer].joins.is_none() {
                world.setup.narrow(peer, &host.disk);
                host.start(START);
                user.reopen(START, START, &mut host);
            }
            Machine {
                host,
                user,
                frozen: None,
                backups: BTreeMap::new(),
                unseen_since: START,
                computed_before_rest: Duration::ZERO,
            }
        };
        let machines: Vec<Machine> = layout.sites[number].peers.iter().map(boot).collect();
        Site {
            world,
            number,
            deadlines: machines.iter().map(|machine| machine.host.deadline()).collect(),
            machines,
            network: SiteNetwork::new(world, number),
            runs: world.load.runs.iter().filter(|run| layout.peers[run.author].site == number).copied().collect(),
            conditions: Conditions::new(&world.timeline),
            link_control: LinkControl::default(),
            events: 0,
            series: Vec::new(),
            bytes_under_load: 0,
            heaviest: None,
            named_blockers: Vec::new(),
            returns: Vec::new(),
            admissions_due: Vec::new(),
        }
    }

    /// Ends the set-up, which has taken until `now`: that becomes the start of the scenario.
    pub fn begin(&mut self, now: Time) {
        let world = self.world;
        self.network.rewind(now.micros);
        self.machines.iter_mut().for_each(|machine| machine.host.rewind(now.micros));
        if let Some(speed) = world.timeline.layout.sites[self.number].group.speed {
            self.machines.iter_mut().for_each(|machine| machine.host.processor = Processor::with_speed(speed));
            self.network.schedule(world.scenario.rest_begins(), Event::RestBegins);
        }
        (0..self.machines.len()).for_each(|place| self.refresh(place));
        self.schedule_cue(0);
        self.schedule_run(0);
        self.network.schedule(START, Event::Sample);
        // The run may end at that very moment, and then takes no event.
        self.network.schedule(Time { micros: world.scenario.load_ends().micros.saturating_sub(1) }, Event::LoadEnds);
        self.network.schedule(START + WEIGH_EVERY, Event::Weigh);
        self.network.schedule(START + world.ask_reach_every, Event::AskReach);
        for &peer in &world.timeline.layout.sites[self.number].peers {
            world
                .load
                .opens
                .changes(peer)
                .iter()
                .for_each(|change| self.network.schedule(change.at, Event::Reopen { peer }));
            for &(at, _, doc) in world.audits.iter().filter(|&&(_, audited, _)| audited == peer) {
                self.network.schedule(at, Event::Audit { peer, doc });
            }
        }
    }

    pub fn latency_micros(&self) -> u64 {
        self.world.latencies_micros[self.number]
    }

    pub fn next(&self) -> Time {
        self.deadlines.iter().copied().fold(self.network.event_queue.next(), Time::min)
    }

    pub fn receive(&mut self, inbox: &mut Vec<RemoteEvent>) {
        inbox.drain(..).for_each(|RemoteEvent { at, stamp, event, .. }| self.network.event_queue.add(at, stamp, event));
    }

    /// Runs every event before `horizon`, and leaves the events for other sites in the empty `sent`.
    pub fn run(&mut self, horizon: Time, sent: &mut Vec<RemoteEvent>) {
        loop {
            let (place, &due) =
                self.deadlines.iter().enumerate().min_by_key(|&(_, due)| due).expect("a site has peers");
            let next = self.network.event_queue.next();
            if due.min(next) >= horizon {
                return std::mem::swap(sent, &mut self.network.outbox);
            }
            self.events += 1;
            if due < next {
                self.poll(due, place);
            } else if let Some((now, _, event)) = self.network.event_queue.pop() {
                self.handle(now, event);
            }
        }
    }

    /// Takes the last sample, and a last look at each peer.
    pub fn finish(&mut self) -> Vec<Option<LastLook>> {
        let (now, islands) = (self.world.timeline.ends, self.world.paths.islands(self.world.timeline.ends));
        for machine in &mut self.machines {
            machine.user.look_again();
            machine.host.finish_syncs_in_next_poll();
        }
        self.sample(now);
        self.weigh(now);
        let look = |Machine { host, unseen_since, .. }: &mut Machine| {
            let look = host.last_look(now, islands[host.number]);
            host.note_arrivals(*unseen_since);
            look
        };
        self.machines.iter_mut().map(look).collect()
    }

    fn place_of(&self, peer: usize) -> Option<usize> {
        self.world.timeline.layout.sites[self.number].peers.iter().position(|&here| here == peer)
    }

    /// Polls the machine of this peer, if it is here and awake, so that it can be looked at for free.
    fn awake(&mut self, now: Time, peer: usize) -> Option<usize> {
        let place = self.place_of(peer).filter(|_| self.conditions.is_running(peer))?;
        // One that is still computing has just been polled.
        if self.machines[place].host.processor.free_at(now) == now {
            self.poll(now, place);
        }
        if self.machines[place].host.awaits_a_promise() {
            // Or the checker would see in the peer what its observations have yet to tell of.
            self.machines[place].host.finish_syncs_in_next_poll();
            self.poll(now, place);
        }
        Some(place)
    }

    fn all_awake(&mut self, now: Time) -> Vec<usize> {
        let peers = &self.world.timeline.layout.sites[self.number].peers;
        peers.iter().filter_map(|&peer| self.awake(now, peer)).collect()
    }

    fn poll(&mut self, now: Time, place: usize) {
        let Machine { host, user, .. } = &mut self.machines[place];
        user.take_turn(now, host, &mut self.network);
        if let Some(error) = host.disk_error.take() {
            host.record.fail(now, format!("stopped on a disk that works: {error}"));
        }
        self.refresh(place);
    }

    fn refresh(&mut self, place: usize) {
        let Machine { host, frozen, .. } = &self.machines[place];
        self.deadlines[place] = if frozen.is_some() { Time::NEVER } else { host.deadline() };
    }

    /// Acts on the machine of this peer, if it is here.
    fn at(&mut self, peer: usize, act: impl FnOnce(&mut Machine<'w>, &mut SiteNetwork<'w>)) {
        if let Some(place) = self.place_of(peer) {
            act(&mut self.machines[place], &mut self.network);
            self.refresh(place);
        }
    }

    fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Descends(packet) => self.network.descend(now, packet),
            Event::Arrives(packet) if !self.network.fabric.reaches(packet.from, packet.to) => {}
            Event::Arrives(packet) => self.at(packet.to, |machine, _| match &mut machine.frozen {
                Some(waiting) => waiting.extend((waiting.len() < FROZEN_PACKETS).then_some(packet)),
                None => machine.host.receive(now, packet.from, &packet.bytes),
            }),
            Event::Probe(probe) => self.at(probe.pair.receiver, |machine, _| machine.user.expect(*probe)),
            Event::Cue(number) => {
                self.play(now, number);
                self.schedule_cue(number + 1);
            }
            Event::Run(number) => {
                let run = self.runs[number];
                if self.conditions.is_running(run.author) {
                    self.at(run.author, |Machine { host, user, .. }, _| user.begin_run(now, number, run, host));
                }
                self.schedule_run(number + 1);
            }
            Event::Keystroke { peer, run } if self.conditions.is_running(peer) => {
                self.at(peer, |Machine { host, user, .. }, network| user.keystroke(now, run, host, network));
            }
            Event::Reopen { peer } if self.conditions.is_running(peer) => {
                self.at(peer, |Machine { host, user, .. }, _| user.reopen(now, now, host));
            }
            Event::Keystroke { .. } | Event::Reopen { .. } => {}
            Event::Audit { peer, doc } => {
                let (Some(place), doc) = (self.awake(now, peer), &self.world.names[doc]) else { return };
                self.machines[place].host.audit(now, doc, |inspector| inspector.shown(doc));
            }
            Event::Sample => {
                self.sample(now);
                self.network.schedule(now + self.world.sample_every, Event::Sample);
            }
            Event::LoadEnds => {
                let traffic = self.network.fabric.site_traffic(self.number);
                self.bytes_under_load = traffic.sent_bytes + traffic.received_bytes;
            }
            Event::RestBegins => {
                self.machines.iter_mut().for_each(|it| it.computed_before_rest = it.host.processor.time_until(now));
            }
            Event::Weigh => {
                if self.world.paths_without_stalls.is_calm(now, self.world.scenario.settle) {
                    self.weigh(now);
                }
                self.network.schedule(now + WEIGH_EVERY, Event::Weigh);
            }
            Event::AskReach => {
                for place in self.all_awake(now) {
                    let Machine { host, unseen_since, .. } = &mut self.machines[place];
                    host.note_arrivals(std::mem::replace(unseen_since, now + Duration::from_micros(1)));
                    host.ask_reach(now);
                }
                self.network.schedule(now + self.world.ask_reach_every, Event::AskReach);
            }
            Event::FollowReturn { peer } => self.follow_return(now, peer),
        }
    }

    fn schedule_cue(&mut self, number: usize) {
        self.world
            .timeline
            .cues
            .get(number)
            .into_iter()
            .for_each(|cue| self.network.schedule(cue.at, Event::Cue(number)));
    }

    fn schedule_run(&mut self, number: usize) {
        self.runs.get(number).into_iter().for_each(|run| self.network.schedule(run.at, Event::Run(number)));
    }

    fn play(&mut self, now: Time, cue: usize) {
        let timeline = &self.world.timeline;
        let action = &timeline.cues[cue].action;
        self.conditions.apply(timeline, action);
        self.link_control.apply(timeline, action, &mut self.network.fabric);
        match *action {
            Action::Link { .. } | Action::SetLink { .. } | Action::Partition { .. } => {}
            Action::Stop { peer, how } => self.at(peer, |machine, network| machine.stop(now, how, network)),
            Action::Start { peer } => self.at(peer, |machine, _| machine.start(now)),
            Action::Pause { peer } => self.at(peer, |Machine { host, user, frozen, .. }, network| {
                user.poll(now, host, network);
                user.end_runs(now, host);
                host.finish_syncs_in_next_poll();
                user.poll(now, host, network);
                *frozen = Some(Vec::new());
            }),
            Action::Resume { peer } => self.at(peer, |Machine { host, user, frozen, .. }, network| {
                frozen.take().into_iter().flatten().for_each(|packet| host.receive(now, packet.from, &packet.bytes));
                if host.is_running() {
                    user.reopen(now, now, host);
                    user.poll(now, host, network);
                }
            }),
            Action::Backup { peer, number } => {
                self.at(peer, |machine, _| machine.host.finish_syncs_in_next_poll());
                let awake = self.awake(now, peer).is_some();
                self.at(peer, |Machine { host, backups, .. }, _| {
                    awake.then(|| host.entrust_all());
                    backups.insert(number, host.backup());
                });
            }
            Action::OldDisk { peer, number } => {
                self.at(peer, |machine, _| machine.restore(&machine.backups[&number].clone()))
            }
            Action::EmptyDisk { peer } => self.at(peer, |machine, _| machine.restore(&Backup::default())),
            Action::Clock { peer, off_by_seconds } => {
                self.at(peer, |machine, _| machine.host.clock_off_by_seconds = off_by_seconds);
            }
            Action::Remove { ref peers, via } => self.remove(now, cue, peers, via),
            Action::Return { ref peers } => self.readmit(now, cue, peers),
            Action::Join { ref peers, via } => {
                self.at(via, |machine, _| peers.iter().for_each(|&peer| machine.host.order(now, Order::Invite(peer))));
                // A founder's number in the roster is its number here.
                let inviter = Some(driftline_protocol::identity::PeerId(via as u16));
                peers.iter().for_each(|&peer| self.at(peer, |machine, _| machine.host.config.inviter = inviter));
            }
        }
    }

    fn remove(&mut self, now: Time, cue: usize, peers: &[usize], via: usize) {
        for place in self.all_awake(now) {
            let Machine { host, user, .. } = &mut self.machines[place];
            if host.number == via {
                self.named_blockers.push((cue, gauges::names_blockers(host, peers)));
            }
            if self.world.timeline.is_steady(host.number) {
                user.sweeps.push(Sweep::begin(now, cue, host));
            }
        }
        self.at(via, |machine, _| machine.host.order(now, Order::Remove(peers.to_vec())));
    }

    /// A removed peer asks to return by itself, so operators need only stop asking for its removal.
    fn readmit(&mut self, now: Time, cue: usize, peers: &[usize]) {
        for place in self.all_awake(now) {
            let due = |&peer: &usize| Some(((cue, peer), gauges::admission_due(&mut self.machines[place].host, peer)?));
            self.admissions_due.extend(peers.iter().filter_map(due));
        }
        for place in 0..self.machines.len() {
            let host = &mut self.machines[place].host;
            for order in
                host.give_up(|order| matches!(order, Order::Remove(named) if named.iter().any(|n| peers.contains(n))))
            {
                let Order::Remove(mut rest) = order else { continue };
                rest.retain(|peer| !peers.contains(peer));
                (!rest.is_empty()).then(|| host.order(now, Order::Remove(rest)));
            }
            let peer = host.number;
            if let Some(contact) = self.world.paths.next_on_mainland(peer, now).filter(|_| peers.contains(&peer)) {
                self.returns.push(ReturnGauge::new(peer, cue, contact));
                self.network.schedule(contact, Event::FollowReturn { peer });
            }
            self.refresh(place);
        }
    }

    fn follow_return(&mut self, now: Time, peer: usize) {
        let place = self.awake(now, peer);
        let Some(gauge) = self.returns.iter_mut().rfind(|gauge| gauge.peer == peer) else { return };
        place.into_iter().for_each(|place| gauge.look(now, &mut self.machines[place].host));
        if self.conditions.is_member(peer) {
            self.network.schedule(gauge.next_look(now), Event::FollowReturn { peer });
        }
    }

    fn sample(&mut self, now: Time) {
        self.all_awake(now);
        let bytes_between_sites = self.network.fabric.site_traffic(self.number).sent_bytes;
        let mut sample = Sample { seconds: (now - START).as_secs_f64(), bytes_between_sites, ..Sample::default() };
        self.machines.iter_mut().for_each(|machine| sample.join(&Sample::of(&mut machine.host)));
        self.series.push(sample);
    }

    fn weigh(&mut self, now: Time) {
        for place in self.all_awake(now) {
            let host = &mut self.machines[place].host;
            let Some((multiple, doc)) = gauges::weigh(host).filter(|_| self.conditions.is_member(host.number)) else {
                continue;
            };
            if self.heaviest.as_ref().is_none_or(|(worst, _)| multiple > *worst) {
                let (name, seconds) = (&host.config.profile.name, (now - START).as_secs());
                self.heaviest = Some((multiple, format!("{doc} on {name} at {seconds} s")));
            }
        }
    }
}

impl Machine<'_> {
    fn start(&mut self, now: Time) {
        self.frozen.iter_mut().for_each(Vec::clear);
        self.host.start(now);
        self.user.reopen(now, now, &mut self.host);
        self.user.look_again();
    }

    fn restore(&mut self, backup: &Backup) {
        self.host.record.lose_track_of_arrivals(self.unseen_since);
        self.host.restore(backup);
    }

    fn stop(&mut self, now: Time, how: Ending, network: &mut SiteNetwork) {
        match how {
            Ending::Clean => self.user.close(now, &mut self.host, network),
            Ending::Kill | Ending::PowerLoss => self.host.kill(),
        }
        if how == Ending::PowerLoss {
            self.host.disk.lose_power();
        }
        self.user.forget();
    }
}
