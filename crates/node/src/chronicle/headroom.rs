//! Whether there is memory for a large piece of background work: a compaction, a neighbour's base, or old history.
//!
//! The system is asked first. But some say yes and then kill the process, so a file also notes that such work is under way.
//! A start that finds it puts off tidying of that size, for longer after each death. A kill proves no lack of memory, so it never delays syncing.

use super::stash::locked;
use crate::heap;
use driftline_protocol::chronicle::Work;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Work that takes less is never put off.
pub const LARGE_BYTES: u64 = 48 << 20;
pub const NOTE: &str = "large-work";
const FIRST_WAIT: Duration = Duration::from_secs(600);
/// Each further death makes it four times as long, up to some ten hours.
const MOST_DEATHS: u32 = 4;
/// The store's thread may still be writing what a compaction has made.
const AFTERMATH: Duration = Duration::from_secs(3);
/// How long a refusal by the system is believed.
const RETRY: Duration = Duration::from_secs(30);
/// A refused base is asked for again after an hour or so at the latest.
const WARNED_FOR: Duration = Duration::from_secs(2 * 3600);

/// The default admits everything.
#[derive(Clone, Default)]
pub struct Headroom(Option<Arc<Mutex<State>>>);

struct State {
    note: PathBuf,
    death: Option<Death>,
    /// The most bytes that work under way may take, and when that was first seen to have ended.
    under_way: Option<(u64, Option<Instant>)>,
    /// The bytes that the system last refused, and when.
    refused: Option<(u64, Instant)>,
    /// The most urgent work that has been put off for that or for the `death`, and when.
    put_off: Option<(Work, Instant)>,
}

/// What was under way when an earlier run ended.
#[derive(Clone, Copy)]
struct Death {
    bytes: u64,
    count: u32,
    waits_until: Instant,
}

impl Headroom {
    /// `folder` is the peer's own.
    pub fn open(folder: &std::path::Path, clock_scale: f64, now: Instant) -> Headroom {
        let note = folder.join(NOTE);
        let death = fs::read_to_string(&note).ok().and_then(|text| {
            let (bytes, count) = text.trim().split_once(' ')?;
            let (bytes, count) = (bytes.parse().ok()?, count.parse::<u32>().ok()?.clamp(1, MOST_DEATHS));
            Some(Death { bytes, count, waits_until: now + (FIRST_WAIT * 4u32.pow(count - 1)).div_f64(clock_scale) })
        });
        Headroom(Some(Arc::new(Mutex::new(State { note, death, under_way: None, refused: None, put_off: None }))))
    }

    /// Whether work may begin that takes between `least` and `most` bytes.
    pub fn admits(&self, work: Work, least: u64, most: u64, now: Instant) -> bool {
        let Some(mut state) = self.0.as_deref().filter(|_| most >= LARGE_BYTES).map(locked) else { return true };
        // The document may have shrunk a little since.
        let forbids = |it: Death| work == Work::Tidying && now < it.waits_until && most >= it.bytes / 4 * 3;
        let mut waits = state.death.is_some_and(forbids)
            || state.refused.is_some_and(|(bytes, at)| least >= bytes && now < at + RETRY);
        if !waits && !heap::can_have(least) {
            (waits, state.refused) = (true, Some((least, now)));
        }
        if waits {
            let before = state.put_off.map(|(work, _)| work);
            if before != Some(Work::Install) || work == Work::Install {
                state.put_off = Some((work, now));
                if before != Some(work) {
                    tracing::warn!("{}", state.words(now).unwrap_or_default());
                }
            }
            return false;
        }
        state.refused.take_if(|(bytes, _)| least >= *bytes);
        state.put_off.take_if(|(waiting, _)| *waiting == Work::Install && work == Work::Install);
        let before = state.under_way.map_or(0, |(bytes, _)| bytes);
        state.under_way = Some((before.max(most), None));
        if most > before {
            let count = state.death.map_or(0, |it| it.count) + 1;
            let _only_a_precaution = fs::write(&state.note, format!("{most} {count}\n"));
        }
        true
    }

    /// Call it between turns, while history's thread has nothing to do.
    pub fn note_calm(&self, now: Instant) {
        let Some(mut state) = self.0.as_deref().map(locked) else { return };
        if state.under_way.as_mut().is_some_and(|(_, ended)| now >= *ended.get_or_insert(now) + AFTERMATH) {
            state.end_work(now);
        }
    }

    /// At a clean stop.
    pub fn close(&self, now: Instant) {
        self.0.as_deref().map(locked).into_iter().for_each(|mut state| state.end_work(now));
    }

    /// What its user should know, in a sentence.
    pub fn trouble(&self, now: Instant) -> Option<String> {
        locked(self.0.as_deref()?).words(now)
    }
}

impl State {
    fn end_work(&mut self, now: Instant) {
        self.under_way = None;
        self.death.take_if(|it| now >= it.waits_until);
        let _only_a_precaution = match self.death {
            Some(Death { bytes, count, .. }) => fs::write(&self.note, format!("{bytes} {count}\n")),
            None => fs::remove_file(&self.note),
        };
    }

    fn words(&self, now: Instant) -> Option<String> {
        let (work, _) = self.put_off.filter(|(_, at)| now < *at + WARNED_FOR)?;
        let what = match work {
            Work::Tidying => "the cleanup or the history of a large document waits, though edits are saved and synced",
            Work::Install => "this peer cannot catch up, since a large document waits to be put in place",
        };
        if work == Work::Tidying && self.death.is_some_and(|it| now < it.waits_until) {
            let note = self.note.display();
            return Some(format!(
                "{what}: it was killed during such work, perhaps for lack of memory. To try again at once, delete {note} and restart"
            ));
        }
        Some(format!("{what}: that needs {} MiB of free memory", self.refused?.0 >> 20))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_was_under_way_at_a_kill_is_put_off_for_longer_each_time_and_smaller_work_is_not() {
        let (home, now, large) = (tempfile::tempdir().unwrap(), Instant::now(), 4 * LARGE_BYTES);
        let start = || Headroom::open(home.path(), 1.0, now);
        assert!(start().admits(Work::Tidying, 0, large, now));
        for wait in [FIRST_WAIT, 4 * FIRST_WAIT] {
            let headroom = start();
            assert!(!headroom.admits(Work::Tidying, 0, large, now + wait / 2) && headroom.trouble(now).is_some());
            assert!(headroom.admits(Work::Tidying, 0, LARGE_BYTES, now));
            headroom.close(now);
            assert!(!start().admits(Work::Tidying, 0, large, now), "a clean stop does not end the wait");
            assert!(headroom.admits(Work::Tidying, 0, large, now + wait));
        }
        let (headroom, later) = (start(), now + 16 * FIRST_WAIT);
        assert!(headroom.admits(Work::Tidying, 0, large, later));
        [later, later + AFTERMATH].into_iter().for_each(|at| headroom.note_calm(at));
        assert!(start().admits(Work::Tidying, 0, large, now));
    }

    #[test]
    fn no_number_of_kills_puts_off_catching_up() {
        let (home, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let start = |()| Headroom::open(home.path(), 1.0, now).admits(Work::Install, 0, LARGE_BYTES, now);
        assert_eq!([(); 6].map(start), [true; 6]);
        let headroom = Headroom::open(home.path(), 1.0, now);
        assert!(!headroom.admits(Work::Install, 1 << 60, 1 << 60, now));
        assert!(headroom.trouble(now).unwrap().ends_with("of free memory"));
    }

    #[test]
    fn work_for_which_the_system_has_no_memory_waits_with_a_warning() {
        let (home, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let headroom = Headroom::open(home.path(), 1.0, now);
        assert!(!headroom.admits(Work::Tidying, 1 << 60, 1 << 60, now) && headroom.trouble(now).is_some());
        assert!(!home.path().join(NOTE).exists());
    }
}
