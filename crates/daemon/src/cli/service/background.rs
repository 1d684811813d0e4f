//! `start` and `stop`. A peer is started by its service if it has one, and otherwise as a process with no terminal.

use super::{LOG, is_installed, obey, plan_for};
use crate::cli::say;
use crate::client::{Client, NoPeer};
use crate::platform;
use anyhow::{Context, Result, bail, ensure};
use driftline_node::platform::create_private_file;
use driftline_node::{Code, Folder, Problem};
use serde::de::IgnoredAny;
use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// For starting and for stopping.
const PATIENCE: Duration = Duration::from_secs(60);
const BETWEEN_ORDERS: Duration = Duration::from_secs(2);
const GLANCE: Duration = Duration::from_millis(20);

pub async fn start(folder: &Folder) -> Result<()> {
    say(match ensure_running(folder).await? {
        true => "The peer is running. `driftline open` shows its page, and `driftline stop` stops it.",
        false => "The peer is running already.",
    })
}

pub async fn stop(folder: &Folder) -> Result<()> {
    say(if stop_if_running(folder).await? { "The peer has stopped." } else { "The peer is not running." })
}

/// Returns once the peer answers, and says whether it had to be started.
pub async fn ensure_running(folder: &Folder) -> Result<bool> {
    folder.require_finished()?;
    folder.settings()?;
    if answers(folder).await {
        return Ok(false);
    }
    let service = plan_for(folder).ok().filter(is_installed).unwrap_or_default();
    let mut child = match &service.start {
        None if !is_locked(folder) => Some(spawn(folder).context("cannot start the peer")?),
        _ => None,
    };
    let (began, log, mut orders) = (Instant::now(), folder.path().join(LOG), 0);
    while !answers(folder).await {
        // A manager ignores the order if it has yet to notice that the last process has ended.
        if let Some(line) = service.start.as_ref().filter(|_| began.elapsed() >= BETWEEN_ORDERS * orders) {
            obey(line)?;
            orders += 1;
        }
        // If two commands start it at once, one's process gives way to the other's.
        if child.as_mut().is_some_and(|it| matches!(it.try_wait(), Ok(Some(_)))) && !is_locked(folder) {
            let log = fs::read_to_string(&log).unwrap_or_default();
            bail!("the peer did not start: {}", log.rsplit_once("error: ").map_or(&*log, |(_, why)| why).trim());
        }
        let log = service.log.clone().unwrap_or_else(|| log.display().to_string());
        ensure!(began.elapsed() < PATIENCE, "the peer has not answered for a minute; its log says why: {log}");
        tokio::time::sleep(GLANCE).await;
    }
    Ok(true)
}

/// Returns once its folder is free, and says whether it was running.
pub async fn stop_if_running(folder: &Folder) -> Result<bool> {
    let began = Instant::now();
    let mut was_running = false;
    loop {
        // One that is still starting does not listen yet.
        match Client::of(folder)?.post::<IgnoredAny>("/v1/stop", &()).await {
            Ok(_) => was_running = true,
            Err(error) if Problem::code_of(&error) == Some(Code::NotFound) => {
                let process = folder.running().map(|it| format!(": `kill {}`", it.pid)).unwrap_or_default();
                bail!("the running peer is of an earlier version, which only a signal stops{process}")
            }
            Err(error) if matches!(error.downcast_ref(), Some(NoPeer::Mute(_))) => return Err(error),
            Err(_) => {}
        }
        if !is_locked(folder) {
            return Ok(was_running);
        }
        ensure!(began.elapsed() < PATIENCE, "the peer has not stopped within a minute; see its log");
        tokio::time::sleep(GLANCE).await;
    }
}

/// A refusal is an answer too, as from a peer whose disk has failed.
async fn answers(folder: &Folder) -> bool {
    let Ok(peer) = Client::of(folder) else { return false };
    let status = peer.get::<IgnoredAny>("/v1/status?members=false").await;
    status.err().is_none_or(|error| Problem::code_of(&error).is_some_and(|code| code != Code::Stopping))
}

fn is_locked(folder: &Folder) -> bool {
    folder.lock_for_reading().is_err()
}

/// The log of the run before is kept beside the new one.
fn spawn(folder: &Folder) -> Result<Child> {
    let path = folder.path().join(LOG);
    let _or_there_is_none = fs::rename(&path, path.with_extension("old"));
    // A full disk must not keep the peer from starting.
    let log = create_private_file(&path).map(drop).and_then(|()| File::options().append(true).open(&path));
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("run").arg("--dir").arg(folder.path()).current_dir(folder.path());
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log.map_or_else(|_| Stdio::null(), Stdio::from));
    Ok(platform::detached(&mut command).spawn()?)
}
