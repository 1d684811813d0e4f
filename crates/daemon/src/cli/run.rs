//! `run`: the node's engine and the HTTP server on one thread, until a signal stops both.

use crate::http::{self, Guard, Limits};
use crate::platform;
use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use driftline_attachments::driver::Attachments;
use driftline_node::engine::{Engine, Handle};
use driftline_node::folder::{Folder, Lock, Running, Settings};
use driftline_node::observation_log::Writer;
use driftline_node::platform::is_drive_error;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// A call by satellite gets through within this.
const FIRST_CALLS: Duration = Duration::from_secs(5);
/// For the last answers to leave, after the peer has stopped.
const TIME_TO_ANSWER: Duration = Duration::from_millis(20);
/// For what the API has yet to write, before the peer stops.
const TIME_TO_FINISH: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LAST_PAUSE: Duration = Duration::from_secs(30);
const BETWEEN_ANNOUNCEMENTS: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Run {
    /// Speed up every timer, and the link rates with them. For tests. A fleet that was begun without it ages in real time
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    // At 150, a test lives through three days in half an hour. Off, since the machine seems that much slower.
    // See journal/many-hosts.md.
    clock_scale: f64,
    /// Let PUT /v1/clock set the wall clock wrong. For tests
    #[arg(long)]
    // Lets a test show that no promise rests on the wall clock. Off, since any client could then falsify it. There is
    // no gain to measure, and no journal entry.
    adjustable_clock: bool,
    /// Write down what the peer issues, acknowledges and discards, for a checker. For tests
    #[arg(long, value_name = "FILE")]
    // Lets the lab judge a real peer's text and cleanup, which clients alone cannot. Off, since the file holds what was
    // typed and only grows. Its cost in time was not measured. See journal/real-mode.md.
    witness: Option<PathBuf>,
    /// Stop when standard input closes, so as not to outlive a parent process
    #[arg(long)]
    // For a program that starts peers, as the demo and the tests do. Off, since a service has no input, and would stop
    // at once. There is no gain to measure, and no journal entry.
    until_stdin_closes: bool,
    /// How to write the log, which goes to standard error
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// How much to log
    #[arg(long, value_name = "LEVEL", env = "DRIFTLINE_LOG", default_value_t = LevelFilter::INFO)]
    log: LevelFilter,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub async fn run(folder: &Folder, run: Run) -> Result<()> {
    ensure!((1e-3..=1e6).contains(&run.clock_scale), "--clock-scale is between 0.001 and 1000000");
    folder.become_its_owner()?;
    start_log(run.log_format, run.log);
    let mut stop = Box::pin(stop_request(run.until_stdin_closes)?);
    platform::ignore_hang_up()?;
    let (_lock, settings, token) = tokio::select! {
        biased;
        prepared = prepare(folder) => prepared?,
        () = &mut stop => return Ok(()),
    };
    let guard = Guard::new(token, &settings)?.in_folder(folder);
    let asked = guard.stop.clone();
    // A task of its own, so that the engine need not poll each signal in every turn.
    let stop = tokio::spawn(async move {
        tokio::select! {
            () = stop => {}
            () = asked.notified() => {}
        }
    });
    if let Err(error) = folder.save_metrics_token(&guard.metrics_token) {
        tracing::warn!("{error:#}");
    }
    let listener = http::listen(settings.http);
    let listener =
        listener.with_context(|| format!("cannot serve on {}; change `http` in config.toml", settings.http))?;
    let witness = run.witness.as_deref().map(Writer::open).transpose().context("cannot write the witness file")?;
    let (mut engine, handle) = Engine::open(folder, &settings, run.clock_scale, witness)?;
    let guard = guard.on_disk(engine.follow_era_of_disk());
    let attachments = Attachments::start(&mut engine, handle.clone(), folder, run.clock_scale);

    let running = Running { pid: std::process::id(), http: listener.local_addr()?, listen: engine.address()? };
    tracing::info!(name = settings.name, listen = %running.listen, http = %running.http, "running; `driftline open` shows the page");
    if !running.http.ip().is_loopback() {
        tracing::warn!("the API is open to other machines, and its token travels unencrypted");
    }
    let page = running.http;
    let announcing = folder.announce(&running).err().map(|error| {
        tracing::warn!("{error:#}");
        tokio::spawn(announce_once_there_is_room(Folder::new(folder.path()), running))
    });
    let limits = Limits::USUAL.within(platform::allow_open_files);
    let (router, last_writes) =
        http::router(handle.clone(), attachments, folder.clone(), guard, page, limits, run.adjustable_clock);
    let first_calls = FIRST_CALLS.div_f64(run.clock_scale);
    tokio::spawn(async move {
        let _or_nobody_is_in_reach = tokio::time::timeout(first_calls, meet_someone_if_old(handle)).await;
        http::serve(listener, router, limits).await
    });

    let stop = tokio::spawn(async {
        let _ = stop.await;
        tokio::time::timeout(TIME_TO_FINISH, last_writes).await
    });

    // As a task it queues behind the requests that arrived together, and so commits them together.
    let outcome = tokio::spawn(engine.run(async { drop(stop.await) })).await;
    announcing.inspect(|task| task.abort());
    folder.withdraw_announcement();
    tokio::time::sleep(TIME_TO_ANSWER).await;
    outcome.context("this is a bug in Driftline; all that was saved is safe, so start it again")??;
    tracing::info!("stopped");
    Ok(())
}

/// An old or damaged disk answers at once if it is alone, as any peer is before its first call gets through. Clients queue meanwhile.
async fn meet_someone_if_old(engine: Handle) {
    while engine.glance(|node| Ok(node.peer.is_an_old_disk_alone())).await.unwrap_or(false) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Clients find the peer by this file, which a start on a full disk cannot write.
async fn announce_once_there_is_room(folder: Folder, running: Running) {
    while folder.announce(&running).is_err() {
        tokio::time::sleep(BETWEEN_ANNOUNCEMENTS).await;
    }
}

/// Takes the lock and reads the small files. Read errors often pass, so it waits while there are any.
async fn prepare(folder: &Folder) -> Result<(Lock, Settings, String)> {
    let attempt = || -> Result<_> {
        let prepared = (folder.prepare_to_run()?, folder.settings()?, folder.token()?);
        folder.secret().map(|_| prepared)
    };
    let mut pause = FIRST_PAUSE;
    loop {
        match attempt() {
            Err(error) if error.downcast_ref().is_some_and(is_drive_error) => {
                tracing::error!("the disk is failing: {error:#}; waiting for that to pass")
            }
            prepared => return prepared,
        }
        tokio::time::sleep(pause).await;
        pause = LAST_PAUSE.min(pause * 2);
    }
}

/// Ends at a signal to stop, or when standard input closes if that `is_watched`.
fn stop_request(is_watched: bool) -> Result<impl Future<Output = ()> + use<>> {
    let (signal, (sender, closed)) = (platform::stop_signal()?, tokio::sync::oneshot::channel());
    if is_watched {
        std::thread::spawn(|| sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    }
    Ok(async move {
        tokio::select! {
            () = signal => {}
            Ok(_) = closed => {}
        }
    })
}

fn start_log(format: LogFormat, level: LevelFilter) {
    // A stranger can make the libraries warn as often as it likes.
    let libraries = if level == LevelFilter::TRACE { level } else { LevelFilter::OFF };
    let targets = Targets::new().with_default(libraries).with_target("driftline", level);
    let lines =
        tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_target(false).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(targets).init();
}
