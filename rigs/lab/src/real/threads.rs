//! What the threads of a peer have been doing, by the kernel's count.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// The name of the thread that takes the peer's turns, and of the one that serves its clients.
const TAKES_TURNS: &str = "driftline";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Turns {
    /// Of the threads that an edit passes through.
    pub running_seconds: f64,
    /// For how long those were ready, and had no core.
    pub queued_seconds: f64,
    pub looks: u32,
    /// The looks at which any thread was waiting for a disk.
    pub looks_on_disk: u32,
}

/// The seconds that each thread had run and queued, at the last look.
#[derive(Default)]
pub struct Threads(BTreeMap<PathBuf, [f64; 2]>);

impl Threads {
    pub fn read(&mut self, pid: u32, turns: &mut Turns) {
        let (before, mut is_on_disk) = (std::mem::take(&mut self.0), false);
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|it| it.path()) {
            let stat = fs::read_to_string(thread.join("stat")).unwrap_or_default();
            let Some((name, state)) = stat.split_once('(').and_then(|(_, rest)| rest.rsplit_once(") ")) else {
                continue;
            };
            is_on_disk |= state.starts_with('D');
            if name == TAKES_TURNS
                && let Some([running, queued]) = scheduled_seconds(&thread)
            {
                let [had_run, had_queued] = before.get(&thread).copied().unwrap_or_default();
                turns.running_seconds += running - had_run;
                turns.queued_seconds += queued - had_queued;
                self.0.insert(thread, [running, queued]);
            }
        }
        turns.looks += 1;
        turns.looks_on_disk += u32::from(is_on_disk);
    }
}

fn scheduled_seconds(thread: &Path) -> Option<[f64; 2]> {
    let text = fs::read_to_string(thread.join("schedstat")).ok()?;
    let mut seconds = text.split_whitespace().map(|nanoseconds| Some(nanoseconds.parse::<f64>().ok()? / 1e9));
    Some([seconds.next()??, seconds.next()??])
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, Instant};

    #[test]
    fn a_busy_thread_is_seen_to_run_and_no_second_counts_twice() {
        let watch_itself = || {
            let (mut threads, mut turns, began) = (Threads::default(), Turns::default(), Instant::now());
            while turns.running_seconds < 0.05 && began.elapsed() < Duration::from_secs(60) {
                threads.read(std::process::id(), &mut turns);
            }
            (turns, began.elapsed().as_secs_f64())
        };
        let (turns, seconds) =
            std::thread::Builder::new().name(TAKES_TURNS.into()).spawn(watch_itself).unwrap().join().unwrap();
        assert!(turns.running_seconds >= 0.05);
        assert!(turns.running_seconds <= seconds + 0.02, "{} s in {seconds}", turns.running_seconds);
    }
}
