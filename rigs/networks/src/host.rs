//! A machine: a network namespace, which lasts as long as anything uses it.

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

#[derive(Clone)]
pub struct Host(Arc<File>);

/// A program in the background. It is killed when this is dropped.
pub struct Running(pub Child);

impl Host {
    pub fn new() -> Result<Host> {
        let host = on_a_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace needs root")?;
            Ok(Host(Arc::new(File::open("/proc/thread-self/ns/net")?)))
        })?;
        host.run("ip link set lo up")?;
        Ok(host)
    }

    /// Sockets, devices and programs that `work` makes belong to this host.
    pub fn inside<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_a_thread(|| {
            setns(&*self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// A shell script, which must succeed.
    pub fn run(&self, script: &str) -> Result<String> {
        self.output(Command::new("sh").args(["-ec", script]))
    }

    pub fn output(&self, command: &mut Command) -> Result<String> {
        let output = self.inside(|| Ok(command.output()?))?;
        ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8(output.stdout)?.trim().into())
    }

    pub fn start(&self, command: &mut Command) -> Result<Running> {
        let started = self.inside(|| Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?));
        started.map(Running).with_context(|| format!("cannot run {:?}; is it installed?", command.get_program()))
    }

    /// Drops the packets for this host that match, in the language of `nft`.
    pub fn refuse(&self, packets: &str) -> Result<()> {
        let chain = format!("chain arriving {{ type filter hook input priority filter; {packets} drop; }}");
        self.run(&format!("nft 'table inet door {{ {chain}; }}'")).map(drop)
    }

    /// Plugs `other` into this host's bridge `lan`, as its `eth0`.
    pub fn plug_in(&self, other: &Host) -> Result<()> {
        let (process, namespace) = (std::process::id(), other.0.as_raw_fd());
        self.run(&format!("ip link add master lan up type veth peer name eth0 netns /proc/{process}/fd/{namespace}"))?;
        // Segments must be cut here, since a link's queue counts whole packets.
        other.run("ip link set eth0 gso_max_segs 1 up").map(drop)
    }
}

/// A namespace is a property of a thread.
fn on_a_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    std::thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
