//! `start` and `stop`. A peer is started by its service if it has one, and otherwise as a process with no terminal.

use super::{LOG, is_installed, obey, plan_for};
use crate::cli::say;
use crate::client::{Client, NoPeer};
use crate::platform;
use anyhow::{Context, Result, bail, ensure};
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
    folder.next_settings()?;
    if answers(folder).await {
        return Ok(false);
    }
    let service = plan_for(folder).ok().filter(is_installed).unwrap_or_default();
    let mut child = None;
    let (began, log, mut orders) = (Instant::now(), folder.path().join(LOG), 0);
    while !answers(folder).await {
        // The last process may still be ending, or `doctor` reading.
        if service.start.is_none() && child.is_none() && !is_locked(folder) {
            child = Some(spawn(folder).context("cannot start the peer")?);
        }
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
    folder.require_peer()?;
    let began = Instant::now();
    let mut was_running = false;
    while is_locked(folder) {
        ensure!(began.elapsed() < PATIENCE, "the peer has not stopped within a minute; see its log");
        // One that is still starting does not listen yet.
        match ask_to_stop(folder).await? {
            Ok(_) => was_running = true,
            Err(error) if Problem::code_of(&error) == Some(Code::NotFound) => {
                let process = folder.running().map(|it| format!(": `kill {}`", it.pid)).unwrap_or_default();
                bail!("the running peer is of an earlier version, which only a signal stops{process}")
            }
            Err(error) if matches!(error.downcast_ref(), Some(NoPeer::Mute(_))) => return Err(error),
            Err(_) => {}
        }
        tokio::time::sleep(GLANCE).await;
    }
    Ok(was_running)
}

/// The peer's answer. If its token is no longer in the folder, the right to write there stands in for that.
async fn ask_to_stop(folder: &Folder) -> Result<Result<IgnoredAny>> {
    let answer = async { Client::of(folder)?.post("/v1/stop", &()).await }.await;
    let has_another_token =
        |error: &anyhow::Error| folder.token().is_err() || matches!(error.downcast_ref(), Some(NoPeer::Impostor(_)));
    let Some(running) = folder.running().filter(|_| answer.as_ref().is_err_and(has_another_token)) else {
        return Ok(answer);
    };
    let answer = Client::new(running.http, folder.issue_stop_token()?).post("/v1/stop", &()).await;
    folder.withdraw_stop_token();
    Ok(answer)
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
    let log = folder.create_file(&path).map(drop).and_then(|()| File::options().append(true).open(&path));
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("run").arg("--dir").arg(folder.path()).current_dir(folder.path());
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log.map_or_else(|_| Stdio::null(), Stdio::from));
    Ok(platform::detached(&mut command).spawn()?)
}
