//! One host plays its share. The peer runners have a thread each, and this one works the links, the side channel and the operators.

use super::clock::Clock;
use super::deduplicator::Deduplicator;
use super::machine::{Machine, Running};
use super::peer_runner::PeerRunner;
use super::record_file::{self, HostEntry, Opening, Record, RecordFile};
use super::setup::HostSetup;
use super::side_channel::{self, Message};
use super::{cores, gauge, look, operator, usage};
use crate::delay::Sampler;
use crate::link::LinkControl;
use crate::scenario::START;
use anyhow::{Context, Result, bail, ensure};
use driftline::Client;
use driftline_node::since_1970;
use driftline_protocol::time::Time;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// For all founding members to find each other, in real time.
const WARM_UP_LIMIT: Duration = Duration::from_secs(120);
/// For every peer runner to open its socket and its documents before the scenario starts.
const TIME_TO_CONNECT: Duration = Duration::from_secs(1);
/// A pair that takes longer to reach its peer runner, in real time, is left out: it would time the side channel, and not the edit.
const SLOWEST_MESSAGE: Duration = Duration::from_secs(2);

/// What the peer runners share while the scenario plays.
pub struct HostRunner<'a> {
    pub setup: &'a HostSetup<'a>,
    pub clock: Clock,
    /// When this runner took over from one that was cut short.
    pub resumed: Option<Time>,
    pub record_file: RecordFile,
    pub deduplicator: Deduplicator<'a>,
    pub sampler: Sampler<'a>,
    pub receivers: Vec<usize>,
    inboxes: BTreeMap<usize, UnboundedSender<Message>>,
    outbox: UnboundedSender<(usize, Message)>,
    /// Reading every document of a peer keeps a core busy.
    pub turns_to_look: Semaphore,
}

impl HostRunner<'_> {
    pub fn send(&self, message: Message) {
        let host = self.setup.hosts.of(&self.setup.timeline.layout, message.receiver());
        if host == self.setup.hosts.own {
            self.deliver(message);
        } else {
            // The side channel stops at the end, when nothing more can be shown.
            let _ = self.outbox.send((host, message));
        }
    }

    fn deliver(&self, message: Message) {
        let is_stale = |saved| self.clock.instant(saved).elapsed() > SLOWEST_MESSAGE;
        if !matches!(&message, Message::Awaited(awaited) if is_stale(awaited.pair.saved)) {
            // A peer runner that has ended has failed the run.
            let _ = self.inboxes.get(&message.receiver()).map(|inbox| inbox.send(message));
        }
    }

    /// Each with the time at which it ends.
    pub fn slices_to_come(&self) -> impl Iterator<Item = (usize, Time)> + use<> {
        let resumed = self.resumed;
        record_file::slices(self.setup.timeline.ends)
            .filter(move |&(_, ends)| resumed.is_none_or(|resumed| resumed < ends))
    }
}

/// Starts at `start`, counted from 1970, or else once the peers have found each other. Returns when that was.
pub fn play(setup: &HostSetup, start: Option<Duration>) -> Result<Instant> {
    let (began, runtime) = (Instant::now(), runtime());
    let say = |what: &str| eprintln!("[{:>5.0} s] {what}", began.elapsed().as_secs_f64());
    let (record_file, written) = RecordFile::open(&setup.record())?;
    let past = Record::parse(&written)?;
    let mut machines = Vec::from_iter(setup.listens.keys().map(|&peer| Machine::new(setup, peer)));
    if past.opening().is_none() {
        say(&format!("founding a fleet of {} in {}", setup.founders(), setup.places.peers.display()));
        setup.found_fleet()?;
        say("starting the peers");
        runtime.block_on(start_founders(setup, &mut machines))?;
    }
    let start = match start {
        Some(start) => start,
        None => runtime.block_on(warm_up(setup)).map(|()| since_1970() + TIME_TO_CONNECT)?,
    };
    let opening = Opening::new(setup.scenario, start, setup.hosts.count());
    let is_same = |(host, earlier): (usize, &Opening)| (host, earlier) == (setup.hosts.own, &opening);
    ensure!(past.opening().is_none_or(is_same), "{} is the record of another run", setup.record().display());

    let (mut inboxes, (outbox, outgoing)) = (BTreeMap::new(), unbounded_channel());
    let messages = Vec::from_iter(setup.listens.keys().map(|&peer| {
        let (inbox, messages) = unbounded_channel();
        inboxes.insert(peer, inbox);
        (peer, messages)
    }));
    let receivers = setup.hosts.receivers(setup.scenario.seed);
    let mut sampler = Sampler::new(&setup.timeline, &setup.paths, &setup.load);
    sampler.odds = sampler.odds.making_up_for(receivers.len() as f64 / setup.hosts.count() as f64);
    let clock = Clock::starting_at(start, setup.scenario.clock_scale);
    let (resumed, turns_to_look) = (past.opening().map(|_| clock.now()), Semaphore::new(cores()));
    let deduplicator = Deduplicator::new(&setup.timeline.layout);
    let host = &HostRunner {
        setup,
        clock,
        resumed,
        record_file,
        deduplicator,
        sampler,
        receivers,
        inboxes,
        outbox,
        turns_to_look,
    };
    let side_channel = side_channel::SideChannel::open(&setup.hosts)?;
    let file_system = gauge::file_system(&setup.places.peers);
    host.record_file.note(&HostEntry::Began {
        opening,
        host: setup.hosts.own,
        at: clock.now(),
        cores: cores(),
        file_system,
    });

    let left = clock.instant(setup.timeline.ends).saturating_duration_since(Instant::now());
    say(&format!("{} for {:.0} s", if resumed.is_some() { "resuming" } else { "playing" }, left.as_secs_f64()));
    thread::scope(|scope| {
        for (machine, (peer, inbox)) in machines.into_iter().zip(messages) {
            let past = past.pages_of(peer);
            scope.spawn(move || self::runtime().block_on(PeerRunner::new(host, peer, machine, inbox).perform(past)));
        }
        runtime.block_on(async {
            let parts =
                async { tokio::join!(work_links(host), usage::follow(host), operator::operate(host, &past.host)) };
            tokio::select! { _ = parts => {}, () = side_channel::run(side_channel, outgoing, |message| host.deliver(message)) => {} }
        });
        say("reading every document from every peer");
    });
    host.record_file.note(&HostEntry::Ended);
    say("done");
    Ok(clock.instant(START))
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("the set-up has allowed for enough open files")
}

async fn start_founders(setup: &HostSetup<'_>, machines: &mut [Machine<'_>]) -> Result<()> {
    let founders = &mut machines[..setup.listens.range(..setup.founders()).count()];
    stream::iter(&mut *founders).map(Ok).try_for_each_concurrent(cores(), Machine::start).await?;
    for Running { client, .. } in founders.iter_mut().flat_map(|machine| &mut machine.running) {
        // Its connection belongs to this thread's event loop, and the peer runner will have its own.
        *client = Client::new(client.address, client.token.clone());
    }
    Ok(())
}

/// Waits until each founding member is in contact with all.
async fn warm_up(setup: &HostSetup<'_>) -> Result<()> {
    let (founders, began) = (setup.founders(), Instant::now());
    for peer in 0..founders {
        let client = setup.client(peer)?;
        loop {
            let status = look::status(&client).await.with_context(|| format!("{} has stopped", setup.name(peer)))?;
            if status.confirmed && status.in_contact == founders {
                break;
            } else if began.elapsed() > WARM_UP_LIMIT {
                bail!("on good links, {} has found only {} of {founders} peers", setup.name(peer), status.in_contact);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// Cuts and restores links on cue. At the end it parts everyone, so that nothing arrives while the peers are read.
async fn work_links(HostRunner { setup, clock, .. }: &HostRunner<'_>) {
    let (HostSetup { timeline, emulator, .. }, mut link_control) = (setup, LinkControl::default());
    for cue in timeline.cues.iter().filter(|cue| cue.at < timeline.ends) {
        // A runner that resumes has many cues behind it, and each sleep would take a millisecond.
        if clock.instant(cue.at) > Instant::now() {
            clock.sleep_until(cue.at).await;
        }
        emulator.fabric(|fabric| link_control.apply(timeline, &cue.action, fabric));
    }
    clock.sleep_until(timeline.ends).await;
    let everyone = Vec::from_iter(0..timeline.layout.peers.len());
    emulator.fabric(|fabric| fabric.partition(&everyone, Some(&everyone), false));
}
