//! One host plays its share. The seats have a thread each, and this one works the links, the post and the operators.

use super::chronicler::Chronicler;
use super::clock::Clock;
use super::diary::{self, Diary, HostEntry, Opening, Record};
use super::machine::{Machine, Running};
use super::post::{self, Letter};
use super::seat::Seat;
use super::stage::Stage;
use super::{cores, gauge, look, operator, usage};
use crate::delay::Sampler;
use crate::link::Switchboard;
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
/// For every seat to open its socket and its documents before the scenario starts.
const CURTAIN: Duration = Duration::from_secs(1);
/// A pair that takes longer to reach its seat, in real time, is left out: it would time the post, and not the edit.
const SLOWEST_POST: Duration = Duration::from_secs(2);

/// What the seats share while the scenario plays.
pub struct Cast<'a> {
    pub stage: &'a Stage<'a>,
    pub clock: Clock,
    /// When this runner took over from one that was cut short.
    pub resumed: Option<Time>,
    pub diary: Diary,
    pub chronicler: Chronicler<'a>,
    pub sampler: Sampler<'a>,
    pub correspondents: Vec<usize>,
    inboxes: BTreeMap<usize, UnboundedSender<Letter>>,
    outbox: UnboundedSender<(usize, Letter)>,
    /// Reading every document of a peer keeps a core busy.
    pub turns_to_look: Semaphore,
}

impl Cast<'_> {
    pub fn send(&self, letter: Letter) {
        let host = self.stage.hosts.of(&self.stage.timeline.layout, letter.receiver());
        if host == self.stage.hosts.own {
            self.deliver(letter);
        } else {
            // The post stops at the end, when nothing more can be shown.
            let _ = self.outbox.send((host, letter));
        }
    }

    fn deliver(&self, letter: Letter) {
        let is_stale = |saved| self.clock.instant(saved).elapsed() > SLOWEST_POST;
        if !matches!(&letter, Letter::Awaited(awaited) if is_stale(awaited.pair.saved)) {
            // A seat that has ended has failed the run.
            let _ = self.inboxes.get(&letter.receiver()).map(|inbox| inbox.send(letter));
        }
    }

    /// Each with the time at which it ends.
    pub fn slices_to_come(&self) -> impl Iterator<Item = (usize, Time)> + use<> {
        let resumed = self.resumed;
        diary::slices(self.stage.timeline.ends).filter(move |&(_, ends)| resumed.is_none_or(|resumed| resumed < ends))
    }
}

/// Starts at `start`, counted from 1970, or else once the peers have found each other. Returns when that was.
pub fn play(stage: &Stage, start: Option<Duration>) -> Result<Instant> {
    let (began, runtime) = (Instant::now(), runtime());
    let say = |what: &str| eprintln!("[{:>5.0} s] {what}", began.elapsed().as_secs_f64());
    let (diary, written) = Diary::open(&stage.record())?;
    let past = Record::parse(&written)?;
    let mut machines = Vec::from_iter(stage.listens.keys().map(|&peer| Machine::new(stage, peer)));
    if past.opening().is_none() {
        say(&format!("founding a fleet of {} in {}", stage.founders(), stage.places.peers.display()));
        stage.found_fleet()?;
        say("starting the peers");
        runtime.block_on(start_founders(stage, &mut machines))?;
    }
    let start = match start {
        Some(start) => start,
        None => runtime.block_on(warm_up(stage)).map(|()| since_1970() + CURTAIN)?,
    };
    let opening = Opening::new(stage.scenario, start, stage.hosts.count());
    let is_same = |(host, earlier): (usize, &Opening)| (host, earlier) == (stage.hosts.own, &opening);
    ensure!(past.opening().is_none_or(is_same), "{} is the record of another run", stage.record().display());

    let (mut inboxes, (outbox, outgoing)) = (BTreeMap::new(), unbounded_channel());
    let letters = Vec::from_iter(stage.listens.keys().map(|&peer| {
        let (inbox, letters) = unbounded_channel();
        inboxes.insert(peer, inbox);
        (peer, letters)
    }));
    let correspondents = stage.hosts.correspondents(stage.scenario.seed);
    let mut sampler = Sampler::new(&stage.timeline, &stage.paths, &stage.load);
    sampler.odds = sampler.odds.making_up_for(correspondents.len() as f64 / stage.hosts.count() as f64);
    let clock = Clock::starting_at(start, stage.scenario.clock_scale);
    let (resumed, turns_to_look) = (past.opening().map(|_| clock.now()), Semaphore::new(cores()));
    let chronicler = Chronicler::new(&stage.timeline.layout);
    let cast =
        &Cast { stage, clock, resumed, diary, chronicler, sampler, correspondents, inboxes, outbox, turns_to_look };
    let post = post::Office::open(&stage.hosts)?;
    let file_system = gauge::file_system(&stage.places.peers);
    cast.diary.note(&HostEntry::Began { opening, host: stage.hosts.own, at: clock.now(), cores: cores(), file_system });

    let left = clock.instant(stage.timeline.ends).saturating_duration_since(Instant::now());
    say(&format!("{} for {:.0} s", if resumed.is_some() { "resuming" } else { "playing" }, left.as_secs_f64()));
    thread::scope(|scope| {
        for (machine, (peer, inbox)) in machines.into_iter().zip(letters) {
            let past = past.pages_of(peer);
            scope.spawn(move || self::runtime().block_on(Seat::new(cast, peer, machine, inbox).perform(past)));
        }
        runtime.block_on(async {
            let parts =
                async { tokio::join!(work_links(cast), usage::follow(cast), operator::operate(cast, &past.host)) };
            tokio::select! { _ = parts => {}, () = post::run(post, outgoing, |letter| cast.deliver(letter)) => {} }
        });
        say("reading every document from every peer");
    });
    cast.diary.note(&HostEntry::Ended);
    say("done");
    Ok(clock.instant(START))
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("the stage has allowed for enough open files")
}

async fn start_founders(stage: &Stage<'_>, machines: &mut [Machine<'_>]) -> Result<()> {
    let founders = &mut machines[..stage.listens.range(..stage.founders()).count()];
    stream::iter(&mut *founders).map(Ok).try_for_each_concurrent(cores(), Machine::start).await?;
    for Running { client, .. } in founders.iter_mut().flat_map(|machine| &mut machine.running) {
        // Its connection belongs to this thread's event loop, and the seat will have its own.
        *client = Client::new(client.address, client.token.clone());
    }
    Ok(())
}

/// Waits until each founding member is in contact with all.
async fn warm_up(stage: &Stage<'_>) -> Result<()> {
    let (founders, began) = (stage.founders(), Instant::now());
    for peer in 0..founders {
        let client = stage.client(peer)?;
        loop {
            let status = look::status(&client).await.with_context(|| format!("{} has stopped", stage.name(peer)))?;
            if status.confirmed && status.in_contact == founders {
                break;
            } else if began.elapsed() > WARM_UP_LIMIT {
                bail!("on good links, {} has found only {} of {founders} peers", stage.name(peer), status.in_contact);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// Cuts and restores links on cue. At the end it parts everyone, so that nothing arrives while the peers are read.
async fn work_links(Cast { stage, clock, .. }: &Cast<'_>) {
    let (Stage { timeline, emulator, .. }, mut switchboard) = (stage, Switchboard::default());
    for cue in timeline.cues.iter().filter(|cue| cue.at < timeline.ends) {
        // A runner that resumes has many cues behind it, and each sleep would take a millisecond.
        if clock.instant(cue.at) > Instant::now() {
            clock.sleep_until(cue.at).await;
        }
        emulator.fabric(|fabric| switchboard.apply(timeline, &cue.action, fabric));
    }
    clock.sleep_until(timeline.ends).await;
    let everyone = Vec::from_iter(0..timeline.layout.peers.len());
    emulator.fabric(|fabric| fabric.partition(&everyone, Some(&everyone), false));
}
