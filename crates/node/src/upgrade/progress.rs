//! Tells the log how a long conversion is getting on, from a thread of its own.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use std::{fs, thread};

const EVERY: Duration = Duration::from_secs(1);

/// It reports until the result is dropped.
pub fn show() -> Sender<()> {
    let ((end, ended), began, before) = (mpsc::channel(), Instant::now(), moved_bytes());
    thread::spawn(move || {
        while ended.recv_timeout(EVERY) == Err(RecvTimeoutError::Timeout) {
            let [read_kb, written_kb] = [0, 1].map(|way| Some((moved_bytes()[way]? - before[way]?) / 1000));
            tracing::info!(seconds = began.elapsed().as_secs(), read_kb, written_kb, "still converting");
        }
    });
    end
}

/// What this process has read and written, where the system tells.
fn moved_bytes() -> [Option<u64>; 2] {
    let counts = fs::read_to_string("/proc/self/io").unwrap_or_default();
    ["rchar: ", "wchar: "].map(|name| counts.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()))
}
