//! Plays a scenario on real `driftline` processes, through their public interface. `docs/lab.md` explains it.
//!
//! The `stage` is set, and each peer gets a `seat`: a thread that plays its faults and its `user`, and keeps the
//! checker's record. This thread plays the links and the `operator`s, and gives the `verdict`.

mod clerk;
mod clock;
mod gauge;
mod look;
mod machine;
mod operator;
mod seat;
mod socket;
mod stage;
mod usage;
mod user;
mod verdict;

use crate::check::Annals;
use crate::delay::Sampler;
use crate::link::Switchboard;
use crate::report::Report;
use crate::scenario::{START, Scenario};
use anyhow::{Context, Result, bail};
use clerk::Awaited;
use clock::Clock;
use driftline::Client;
use futures_util::{StreamExt, TryStreamExt, stream};
use machine::{Machine, Running};
use rustc_hash::FxHashMap;
use seat::Seat;
use stage::Stage;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, mpsc};
use usage::Usage;

/// For all founding members to find each other, in real time.
const WARM_UP_LIMIT: Duration = Duration::from_secs(120);
/// For every seat to open its socket and its documents before the scenario starts.
const CURTAIN: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Real mode")]
pub struct Options {
    /// The `driftline` to run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
    /// Where the peers' folders go for the time of the run [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// Keeps each peer's log there
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
}

/// What the seats share while the scenario plays.
struct Cast<'a> {
    clock: Clock,
    annals: Annals,
    sampler: Sampler<'a>,
    numbers: FxHashMap<&'a str, usize>,
    inboxes: Vec<mpsc::UnboundedSender<Awaited>>,
    /// Reading every document of a peer keeps a core busy.
    turns_to_look: Semaphore,
}

pub fn run(scenario: &Scenario, options: &Options) -> Result<Report> {
    let (began, runtime) = (Instant::now(), runtime());
    let stage = &Stage::new(scenario, options)?;
    let peers = stage.settings.len();
    let say = |what: &str| eprintln!("[{:>5.0} s] {what}", began.elapsed().as_secs_f64());
    say(&format!("founding a fleet of {} in {}", stage.founders(), stage.scratch.path().display()));
    let documents = stage.found_fleet()?;
    say("starting the peers");
    let mut machines: Vec<_> = (0..peers).map(|peer| Machine::new(stage, peer)).collect();
    runtime.block_on(warm_up(stage, &mut machines))?;
    let (first_cut, _) = runtime.block_on(look::holdings(&stage.client(0)?))?;

    let (inboxes, letters): (Vec<_>, Vec<_>) = (0..peers).map(|_| mpsc::unbounded_channel()).unzip();
    let cast = &Cast {
        annals: Annals::new(&documents, &first_cut),
        sampler: Sampler::new(&stage.timeline, &stage.paths, &stage.load),
        numbers: (0..peers).map(|peer| (stage.name(peer), peer)).collect(),
        inboxes,
        turns_to_look: Semaphore::new(cores()),
        clock: Clock::starting_in(CURTAIN, scenario.clock_scale),
    };
    let set_up = began.elapsed();
    say(&format!("playing for {:.0} s", (cast.clock.instant(scenario.ends()) - Instant::now()).as_secs_f64()));
    let (outcomes, usage, removals) = thread::scope(|scope| {
        let seats = machines.into_iter().zip(letters).enumerate().map(|(peer, (machine, inbox))| {
            scope.spawn(move || self::runtime().block_on(Seat::new(stage, cast, peer, machine).perform(inbox)))
        });
        let seats = Vec::from_iter(seats);
        let (usage, removals, ()) = runtime.block_on(async {
            let clock = cast.clock;
            tokio::join!(Usage::follow(stage, clock), operator::remove_all(stage, clock), work_links(stage, clock))
        });
        say("reading every document from every peer");
        (seats.into_iter().map(|seat| seat.join().expect("a seat does not panic")).collect(), usage, removals)
    });
    say("checking");
    let mut report = verdict::give(stage, cast, outcomes, &usage, &removals);
    report.note("set_up_seconds", set_up.as_secs());
    report.note("wall_seconds", began.elapsed().as_secs());
    Ok(report)
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("the stage has allowed for enough open files")
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Starts the founding members, and waits until each is in contact with all.
async fn warm_up(stage: &Stage<'_>, machines: &mut [Machine<'_>]) -> Result<()> {
    let founders = stage.founders();
    stream::iter(&mut machines[..founders]).map(Ok).try_for_each_concurrent(cores(), Machine::start).await?;
    for Running { client, .. } in machines.iter_mut().flat_map(|machine| &mut machine.running) {
        // Its connection belongs to this thread's event loop, and the seat will have its own.
        *client = Client::new(client.address, client.token.clone());
    }
    let began = Instant::now();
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
async fn work_links(stage: &Stage<'_>, clock: Clock) {
    let (Stage { timeline, emulator, .. }, mut switchboard) = (stage, Switchboard::default());
    clock.sleep_until(START).await;
    for cue in timeline.cues.iter().filter(|cue| cue.at < timeline.ends) {
        clock.sleep_until(cue.at).await;
        emulator.fabric(|fabric| switchboard.apply(timeline, &cue.action, fabric));
    }
    clock.sleep_until(timeline.ends).await;
    let everyone = Vec::from_iter(0..timeline.layout.peers.len());
    emulator.fabric(|fabric| fabric.partition(&everyone, Some(&everyone), false));
}
