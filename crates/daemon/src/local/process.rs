//! Starts one `driftline run`, and stops, freezes or kills it.

use crate::Client;
use crate::platform::in_its_own_group;
use anyhow::{Context, Result, ensure};
use driftline_node::Folder;
#[cfg(unix)]
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

/// For starting and for stopping, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(60);
const GLANCE: Duration = Duration::from_millis(5);

/// It is killed when this is dropped.
pub struct Process {
    child: Child,
    folder: Folder,
    log: PathBuf,
}

impl Process {
    /// Runs the peer in `folder`, adding to `log`. `adjust` may add arguments and variables, or wrap the command.
    pub fn start(
        program: &Path,
        folder: &Path,
        clock_scale: f64,
        log: &Path,
        adjust: impl FnOnce(&mut Command),
    ) -> Result<Process> {
        Folder::new(folder).withdraw_announcement();
        Process::launch(program, folder, clock_scale, log, adjust)
    }

    /// The same, on the folder just as a crash has left it. [`Process::ready`] may then take the last process for this one.
    pub fn launch(
        program: &Path,
        folder: &Path,
        clock_scale: f64,
        log: &Path,
        adjust: impl FnOnce(&mut Command),
    ) -> Result<Process> {
        let mut command = Command::new(program);
        command.args(["run", "--until-stdin-closes", "--clock-scale", &clock_scale.to_string(), "--dir"]).arg(folder);
        adjust(&mut command);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(log)?);
        in_its_own_group(&mut command);
        let child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
        Ok(Process { child, folder: Folder::new(folder), log: log.into() })
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// False once it has ended, for whatever reason.
    pub fn is_running(&mut self) -> Result<bool> {
        Ok(self.child.try_wait()?.is_none())
    }

    /// Waits until it answers.
    pub async fn ready(&mut self) -> Result<Client> {
        let began = Instant::now();
        while self.folder.running().is_none() {
            let is_starting = self.is_running()? && began.elapsed() < PATIENCE;
            ensure!(is_starting, "the peer in {} did not start: {}", self.folder.path().display(), self.last_words());
            tokio::time::sleep(GLANCE).await;
        }
        Client::of(&self.folder)
    }

    /// Returns once it stands still.
    #[cfg(unix)]
    pub fn freeze(&self) -> Result<()> {
        let pid = Pid::from_child(&self.child);
        kill_process(pid, Signal::STOP)?;
        waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        Ok(())
    }

    /// Undoes [`Process::freeze`].
    #[cfg(unix)]
    pub fn thaw(&self) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), Signal::CONT)?)
    }

    /// Asks it to stop, and fails unless it does so cleanly.
    pub fn stop(&mut self) -> Result<()> {
        #[cfg(unix)]
        [Signal::TERM, Signal::CONT].into_iter().try_for_each(|it| kill_process(Pid::from_child(&self.child), it))?;
        #[cfg(windows)]
        drop(self.child.stdin.take());
        let began = Instant::now();
        while self.is_running()? && began.elapsed() < PATIENCE {
            std::thread::sleep(GLANCE);
        }
        ensure!(
            self.child.try_wait()?.as_ref().is_some_and(ExitStatus::success),
            "did not stop cleanly: {}",
            self.last_words()
        );
        Ok(())
    }

    /// Returns once it is dead.
    pub fn kill(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    /// The end of its log.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(4)..].join(" / ")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
