//! Both logs of a data folder, with the count of their commits and the storage id.
//!
//! The **storage id** is a random number that every commit carries. It is drawn again whenever the logs may not be the ones
//! that this peer last wrote, which tells the protocol that its disk is a copy. Only a whole machine that is rolled back,
//! tally and all, keeps its id.

use super::bad_pages::BadPages;
use super::log::{End, Log, Reading, Stamp, files_of};
use super::synced::SyncedEnds;
use super::tally::{Tallies, Tally};
use super::{aside, failure};
use crate::platform::change_time_at;
use driftline_protocol::store::{DiskError, LogContents};
use std::io;
use std::path::{Path, PathBuf};

pub const LOGS: [&str; 2] = ["first-log", "second-log"];
/// Some file systems keep a file's times only to within so many seconds.
const TIME_GRAIN_SECONDS: u64 = 2;

pub struct Logs {
    data: PathBuf,
    logs: [Log; 2],
    /// What was in them, until the store has asked for it.
    unread: [Option<LogContents>; 2],
    had_frames: bool,
    lost: BadPages,
    tally: Tally,
    /// That of the last commit that was begun.
    stamp: Stamp,
    pub synced_ends: SyncedEnds,
}

impl Drop for Logs {
    fn drop(&mut self) {
        self.synced_ends.set(self.logs.each_ref().map(Log::synced_end));
    }
}

/// Changes nothing.
pub fn read(data: &Path, log: usize, lost: &BadPages) -> Result<Reading, DiskError> {
    let tallies = Tallies::beside(data).map_err(failure)?;
    Reading::of(&data.join(LOGS[log]), |storage_id| tallies.confirmed(storage_id), lost)
}

/// Whether the tally proves that all which can be read in them was synced. Changes nothing.
pub fn were_synced(data: &Path) -> bool {
    let Ok(Some(tally)) = Tallies::beside(data).and_then(Tallies::original) else { return false };
    (0..LOGS.len())
        .all(|log| read(data, log, &BadPages::default()).is_ok_and(|it| it.is_unchanged_since(tally.commit())))
}

/// Whether they were in use when their volume last went away. Changes nothing.
pub fn may_have_lost_power(data: &Path) -> bool {
    Tallies::beside(data).and_then(Tallies::original).is_ok_and(|tally| tally.is_some_and(|it| it.may_lag()))
}

/// Both files of both logs.
pub fn log_files(data: &Path) -> Vec<PathBuf> {
    LOGS.iter().flat_map(|name| files_of(&data.join(name))).collect()
}

/// Writes new logs with these contents. Without a storage id, the next start draws one.
pub fn create_logs(data: &Path, contents: [LogContents; 2], storage_id: Option<u64>) -> io::Result<()> {
    let stamp = Stamp { commit: 0, storage_id: storage_id.unwrap_or(0) };
    for (name, LogContents { generation, frames }) in LOGS.iter().zip(contents) {
        Log::create(&data.join(name), generation.unwrap_or(0), &frames, stamp)?;
    }
    storage_id.map_or(Ok(()), |storage_id| Tally::new(data, storage_id).begin())
}

impl Logs {
    pub fn open(data: &Path, lost: &BadPages) -> Result<Logs, DiskError> {
        let found = [read(data, 0, lost)?, read(data, 1, lost)?];
        let tally = Tallies::beside(data).and_then(Tallies::original).map_err(failure)?;
        let tally = tally.filter(|tally| are_current(data, &found, tally));
        let tally = tally.unwrap_or_else(|| Tally::new(data, u64::from_le_bytes(crate::random())));
        let commit = found.iter().map(Reading::highest_commit).fold(tally.commit(), u64::max);
        let mut stamp = Stamp { commit, storage_id: tally.storage_id() };
        let mut open = |log: usize| Log::open(&data.join(LOGS[log]), &found[log], stamp.next()).map_err(failure);
        let (logs, unread) = ([open(0)?, open(1)?], found.map(|log| Some(log.contents())));
        let had_frames = unread.iter().flatten().any(|log| !log.frames.is_empty());
        let synced_ends = SyncedEnds::default();
        Ok(Logs { data: data.into(), logs, unread, had_frames, lost: lost.clone(), tally, stamp, synced_ends })
    }

    pub fn read(&mut self, log: usize) -> Result<LogContents, DiskError> {
        self.unread[log].take().map_or_else(|| Ok(read(&self.data, log, &self.lost)?.contents()), Ok)
    }

    /// When they were opened.
    pub fn had_frames(&self) -> bool {
        self.had_frames
    }

    pub fn storage_id(&self) -> u64 {
        self.stamp.storage_id
    }

    pub fn append(&mut self, log: usize, frame: &[u8]) {
        self.logs[log].append(frame);
    }

    pub fn commit(&mut self, log: usize) -> io::Result<()> {
        let log = &mut self.logs[log];
        if log.has_appended() {
            self.tally.begin()?;
            // The caller is told that the commit failed, so it must not turn up after a restart.
            log.commit(self.stamp.next()).inspect_err(|_| drop(log.repeat_last(self.stamp.next())))?;
            self.tally.advance(self.stamp.commit);
        }
        Ok(())
    }

    /// The next commit takes one more sync.
    pub fn close_tally(&mut self) {
        self.tally.close();
    }

    /// It grows with each commit.
    pub fn last_commit(&self) -> u64 {
        self.stamp.commit
    }

    pub fn empty(&mut self, log: usize, generation: u32) -> io::Result<()> {
        self.tally.begin()?;
        let stamps = [self.stamp.next(), self.stamp.next()];
        self.logs[log].empty(generation, stamps)?;
        self.tally.advance(stamps[0].commit);
        Ok(())
    }

    /// Keeps the files in a folder beside the data, and goes on with empty ones.
    pub fn set_aside(&mut self) -> Result<(), DiskError> {
        let kept = aside::keep(&self.data, &log_files(&self.data)).map_err(failure)?;
        tracing::error!(kept = %kept.display(), "commits are lost; the logs were set aside");
        for (number, log) in self.logs.iter_mut().enumerate() {
            let path = self.data.join(LOGS[number]);
            Log::create(&path, 0, &[], self.stamp.next()).map_err(failure)?;
            let found = read(&self.data, number, &BadPages::default())?;
            *log = Log::open(&path, &found, self.stamp.next()).map_err(failure)?;
        }
        Ok(())
    }

    pub fn scrub(&mut self, log: usize, bytes: usize) -> bool {
        self.logs[log].scrub(bytes)
    }

    pub fn used_bytes(&self) -> u64 {
        self.logs.iter().map(Log::used_bytes).sum()
    }
}

/// Whether these are the logs whose commits the tally has counted, and have not been put back to an earlier state.
fn are_current(data: &Path, found: &[Reading; 2], tally: &Tally) -> bool {
    let lasts = LOGS.iter().zip(found).filter_map(|(name, log)| Some((name, log.last()?)));
    let Some((name, last)) = lasts.max_by_key(|(_, last)| last.commit) else { return true };
    // Damage makes no copy: the store is told what it has lost. It does not look at a log of an earlier generation.
    let counts = |log: &Reading| log.last().is_none_or(|its| its.generation >= last.generation);
    let is_damaged = found.iter().any(|log| log.end == End::Loss && counts(log));
    // A power cut can undo the tally's last renames. A restore in place still shows, since it must change both files.
    // Only a later time shows that: commits do not sync the inodes, so the cut can leave an earlier one.
    let has_changed = |file: &PathBuf| {
        !change_time_at(file).is_ok_and(|it| it.0 <= last.changed || it.0.abs_diff(last.changed) <= TIME_GRAIN_SECONDS)
    };
    let may_be_put_back = tally.may_lag() && files_of(&data.join(name)).iter().all(has_changed);
    last.storage_id == tally.storage_id() && (is_damaged || last.commit >= tally.commit() && !may_be_put_back)
}
