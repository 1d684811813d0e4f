//! How long a machine's disk takes. The peer goes on during most syncs, and is polled when one ends. For the others it stands still.

use crate::chance::generator;
use driftline_protocol::store::MemoryDisk;
use driftline_protocol::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

/// What one sync takes: a laptop's SSD, flushing its cache.
const SYNC_TIME: Duration = Duration::from_millis(2);

pub struct Drive {
    /// The least and the most that one sync takes.
    pub sync_time: (Duration, Duration),
    /// How many syncs it has begun, in all starts.
    pub syncs: u64,
    rng: SmallRng,
    /// How many syncs the peer had waited for at its last poll.
    awaited: u64,
    /// The peer waits for its disk until then.
    pub busy_until: Time,
    /// When the disk turns to the last commit that was waited for.
    commit_begins: Time,
    /// When the sync that nobody waits for will end, and how many frames it has.
    under_way: Option<(Time, usize)>,
}

impl Drive {
    pub fn new(seed: u64, peer: usize) -> Drive {
        let (awaited, busy_until, commit_begins, under_way) = Default::default();
        let rng = generator(seed, "drive", peer);
        Drive { sync_time: (SYNC_TIME, SYNC_TIME), syncs: 0, rng, awaited, busy_until, commit_begins, under_way }
    }

    pub fn start(&mut self, disk: &MemoryDisk) {
        (self.awaited, self.under_way) = (disk.syncs(), None);
        disk.delay_syncs(true);
    }

    pub fn deadline(&self) -> Time {
        self.under_way.map_or(Time::NEVER, |(ends, _)| ends)
    }

    /// Call it before a poll. Says whether a sync has ended.
    pub fn advance(&mut self, now: Time, disk: &MemoryDisk) -> bool {
        let has_ended = self.deadline() <= now;
        while let Some((ended, frames)) = self.under_way.take_if(|(ends, _)| *ends <= now) {
            disk.end_syncs(frames);
            self.begin(ended, disk);
        }
        has_ended
    }

    /// Call it after the peer may have used its disk. Says whether it has waited for a sync.
    pub fn charge(&mut self, now: Time, disk: &MemoryDisk) -> bool {
        let syncs = disk.syncs() - std::mem::replace(&mut self.awaited, disk.syncs());
        if syncs > 0 {
            let free_at = self.under_way.take().map_or(now, |(ends, _)| ends.max(now));
            // A client here has the peer polled at once. A real one that is still syncing gathers all that comes meanwhile.
            if self.commit_begins <= now {
                self.commit_begins = self.busy_until.max(free_at);
            }
            let time: Duration = (0..syncs).map(|_| self.draw()).sum();
            self.busy_until = self.busy_until.max(self.commit_begins + time);
        }
        if self.under_way.is_none() {
            self.begin(self.busy_until.max(now), disk);
        }
        syncs > 0
    }

    pub fn rewind(&mut self, micros: u64) {
        let ends = self.under_way.iter_mut().map(|(ends, _)| ends);
        for time in ends.chain([&mut self.busy_until, &mut self.commit_begins]) {
            time.micros = time.micros.saturating_sub(micros);
        }
    }

    fn begin(&mut self, at: Time, disk: &MemoryDisk) {
        let frames = disk.unfinished_syncs();
        self.under_way = (frames > 0).then(|| (at + self.draw(), frames));
    }

    fn draw(&mut self) -> Duration {
        self.syncs += 1;
        self.rng.random_range(self.sync_time.0..=self.sync_time.1)
    }
}
