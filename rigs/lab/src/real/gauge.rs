//! What the kernel says that processes use. They are not asked.

use super::threads::{Threads, Turns};
use serde::{Deserialize, Serialize};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Work {
    pub cpu_seconds: f64,
    /// In whole pages, as they go to the disk.
    pub written_bytes: f64,
}

/// What one peer has used since its last reading.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reading {
    pub work: Work,
    pub turns: Turns,
    /// None while it is stopped.
    pub resident_bytes: Option<u64>,
    pub peak_resident_bytes: u64,
    pub peak_disk_bytes: u64,
}

/// One peer, over all its starts.
#[derive(Default)]
pub struct Gauge {
    data: PathBuf,
    /// The process last read, and its totals then.
    counted: (u32, Work),
    threads: Threads,
    reading: Reading,
}

impl Gauge {
    pub fn new(data: PathBuf) -> Gauge {
        Gauge { data, ..Gauge::default() }
    }

    pub fn read(&mut self, pid: Option<u32>) {
        let reading = &mut self.reading;
        reading.peak_disk_bytes = reading.peak_disk_bytes.max(disk_bytes(&self.data));
        let memory = |label| Some(field(pid?, "status", label)? * 1024);
        reading.resident_bytes = memory("VmRSS:");
        reading.peak_resident_bytes = reading.peak_resident_bytes.max(memory("VmHWM:").unwrap_or(0));
        let Some((pid, cpu_seconds)) = pid.and_then(|pid| Some((pid, cpu_seconds(pid)?))) else { return };
        let counted = if self.counted.0 == pid { self.counted.1 } else { Work::default() };
        let written_bytes = field(pid, "io", "\nwrite_bytes:").map_or(counted.written_bytes, |bytes| bytes as f64);
        reading.work.cpu_seconds += cpu_seconds - counted.cpu_seconds;
        reading.work.written_bytes += written_bytes - counted.written_bytes;
        self.counted = (pid, Work { cpu_seconds, written_bytes });
        self.threads.read(pid, &mut reading.turns);
    }

    pub fn take(&mut self) -> Reading {
        std::mem::take(&mut self.reading)
    }
}

fn seconds<'a>(ticks: impl Iterator<Item = &'a str>) -> Option<f64> {
    let ticks: Option<u64> = ticks.map(|field| field.parse::<u64>().ok()).sum();
    Some(ticks? as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// In user and kernel mode, over all its threads.
pub fn cpu_seconds(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    seconds(stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2))
}

/// For how long the machine's cores have had nothing to do, or waited for a disk.
pub fn idle_seconds() -> Option<f64> {
    seconds(fs::read_to_string("/proc/stat").ok()?.split_whitespace().skip(4).take(2))
}

/// For how long the machine's cores were taken away from it, if it is a virtual one.
pub fn stolen_seconds() -> Option<f64> {
    seconds(fs::read_to_string("/proc/stat").ok()?.split_whitespace().skip(8).take(1))
}

fn field(pid: u32, file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.split_once(label)?.1.split_whitespace().next()?.parse().ok()
}

/// The blocks that a folder's files take.
fn disk_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        entry.metadata().map_or(0, |file| if file.is_dir() { disk_bytes(&entry.path()) } else { file.blocks() * 512 })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// The kind of file system that a path is on. A sync costs nothing on some.
pub fn file_system(path: &Path) -> Option<String> {
    let (mounts, path) = (fs::read_to_string("/proc/mounts").ok()?, path.canonicalize().ok()?);
    let mounts = mounts.lines().filter_map(|line| line.split_once(' ')?.1.split_once(' '));
    let (_, rest) = mounts.filter(|(point, _)| path.starts_with(point)).max_by_key(|(point, _)| point.len())?;
    rest.split(' ').next().map(str::to_owned)
}

/// How many packets the kernel has dropped because these sockets' buffers were full.
pub fn packets_dropped(sockets: impl Iterator<Item = std::net::SocketAddr>) -> u64 {
    let written = |socket| match socket {
        std::net::SocketAddr::V4(v4) => Some(format!("{:08X}:{:04X}", u32::from_ne_bytes(v4.ip().octets()), v4.port())),
        std::net::SocketAddr::V6(_) => None,
    };
    let sockets: std::collections::BTreeSet<String> = sockets.filter_map(written).collect();
    let table = fs::read_to_string("/proc/net/udp").unwrap_or_default();
    let ours = table.lines().filter(|row| row.split_whitespace().nth(1).is_some_and(|local| sockets.contains(local)));
    ours.filter_map(|row| row.split_whitespace().last()?.parse::<u64>().ok()).sum()
}
