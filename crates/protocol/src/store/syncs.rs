//! When the open frame goes to the disk, and how far the disk has got. The peer goes on while it syncs.
//!
//! Every write is a **promise**, unless it only keeps what another peer has sent. A promise is synced at once, and no packet
//! leaves until then, unless it only has [changes made here](Syncs::let_packets_pass). The rest wait a little,
//! so that a relay makes a few syncs a second however many neighbours it has.

use super::disk::{Disk, DiskError, LogProgress};
use super::log::Wal;
use crate::change::DocId;
use crate::time::Time;
use driftline_rules::Rule;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The longest that a write waits for its sync to begin, if nobody is to be shown it.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The least time between two syncs that are made only to show others' edits.
const SHOWING_PACE: Duration = Duration::from_millis(100);
/// Such a sync also lets a slow disk rest for so many times as long as it takes, since each may hold up a save.
const SHOWING_REST: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(250);
/// A disk is swamped while its syncs take so long, until it has had none for a while.
const SWAMPED_SYNC: Duration = Duration::from_millis(80);
const SWAMPED_AFTERWARDS: Duration = Duration::from_secs(3);
/// A disk that is swamped for longer is simply slow, and nothing waits for it to get better.
const LONGEST_SWAMPING: Duration = Duration::from_secs(60);

/// A point in a peer's writes. It is durable once all writes before it are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u64);

/// How soon the open frame is to be synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Nobody waits for it.
    #[default]
    Relayed,
    /// A client is to be told of it, and has asked for no answer.
    Shown,
    /// At the next poll.
    Now,
}

/// The state of one store's frames.
pub struct Syncs {
    /// The end of all writes. It is beyond `begun` while the open frame has any.
    written: Mark,
    /// The last frame that was given to the disk.
    begun: Mark,
    durable: Mark,
    promised: Mark,
    packets_wait_for: Mark,
    /// The documents of the changes that packets may pass, each with the end of its writes. Some may be durable by now.
    passed: Vec<(Mark, DocId)>,
    urgency: Urgency,
    /// When the open frame goes at the latest.
    due_by: Time,
    may_show_at: Time,
    /// Since when syncs have been under way, and how long that has lasted of late.
    busy_since: Option<Time>,
    usual_time: Duration,
    /// From the first to the last of the slow syncs that have followed each other closely.
    slow_spell: Option<RangeInclusive<Time>>,
    is_swamped: bool,
    /// The writes that are being made only keep what another peer has sent.
    pub(crate) is_relaying: bool,
}

impl Syncs {
    pub(super) fn new() -> Syncs {
        let (written, begun, durable, promised, packets_wait_for, urgency, may_show_at, busy_since, usual_time) =
            Default::default();
        let (due_by, is_relaying) = (Time::NEVER, false);
        Syncs {
            written,
            begun,
            durable,
            promised,
            packets_wait_for,
            passed: Vec::new(),
            urgency,
            due_by,
            may_show_at,
            busy_since,
            usual_time,
            slow_spell: None,
            is_swamped: false,
            is_relaying,
        }
    }

    /// The end of all writes so far.
    pub fn written(&self) -> Mark {
        self.written
    }

    /// The end of the last promise.
    pub fn promised(&self) -> Mark {
        self.promised
    }

    /// How far the disk had got at the last poll.
    pub fn durable(&self) -> Mark {
        self.durable
    }

    /// Someone waits for the writes so far. Returns their end.
    pub fn hurry(&mut self, urgency: Urgency) -> Mark {
        if self.written > self.begun {
            self.urgency = self.urgency.max(urgency);
        }
        self.written
    }

    /// Makes a promise of all writes so far, for a message that tells another peer what this one holds.
    pub(crate) fn promise(&mut self) {
        self.promised = self.hurry(Urgency::Now);
        self.hold_packets();
    }

    /// No packet leaves until this is durable.
    pub(crate) fn packets_wait_for(&self) -> Mark {
        self.packets_wait_for
    }

    /// Sets [`Syncs::packets_wait_for`] back to what it was. The caller keeps the changes since then, to these `docs`, off the links.
    pub(crate) fn let_packets_pass(&mut self, earlier: Mark, docs: impl Iterator<Item = DocId>) {
        self.passed.retain(|&(mark, _)| mark > self.durable);
        self.passed.extend(docs.map(|doc| (self.promised, doc)));
        self.packets_wait_for = earlier;
    }

    /// Has packets wait for every promise so far, also those that they were let pass.
    pub(crate) fn hold_packets(&mut self) {
        self.packets_wait_for = self.promised;
    }

    /// The same, if this document has a change that they were let pass. Call it before a link reads the document.
    pub(crate) fn hold_packets_for(&mut self, doc: DocId) {
        if self.passed.iter().any(|&(mark, of)| of == doc && mark > self.durable) {
            self.hold_packets();
        }
    }

    /// When the open frame is to go.
    pub(crate) fn deadline(&self) -> Time {
        match self.urgency {
            Urgency::Relayed => self.due_by,
            Urgency::Shown => self.due_by.min(self.may_show_at),
            Urgency::Now => Time::default(),
        }
    }

    pub(super) fn note_write(&mut self, rides_on_changes: bool) {
        self.written = Mark(self.begun.0 + 1);
        if !self.is_relaying && !rides_on_changes {
            self.promise();
        }
    }

    /// Gives the open frame to the disk if it is due, and waits for nothing.
    pub(super) fn begin_if_due(&mut self, now: Time, wal: &mut Wal, disk: &mut dyn Disk) -> Result<(), DiskError> {
        self.time_the_disk(now);
        if self.written > self.begun {
            self.due_by = self.due_by.min(now + LONGEST_WAIT);
        }
        if self.deadline() <= now {
            let least = if self.urgency == Urgency::Shown { SHOWING_PACE } else { Duration::ZERO };
            self.may_show_at = self.may_show_at.max(now + least.max(self.usual_time * SHOWING_REST).min(LONGEST_REST));
            self.busy_since.get_or_insert(now);
            wal.append_frame(disk)?;
            if Rule::SyncFirst.holds() {
                disk.begin_log_sync()?;
            }
            self.note_begun();
        }
        self.note_progress(disk).map(|()| self.time_the_disk(now))
    }

    /// Whether the disk has lately become slow. Work that would hold up a turn for it should wait, if it can: a long turn
    /// makes neighbours patient with this peer for minutes, and so slow to notice a real failure.
    pub(crate) fn is_swamped(&self) -> bool {
        self.is_swamped
    }

    fn time_the_disk(&mut self, now: Time) {
        self.slow_spell.take_if(|spell| now - *spell.end() > SWAMPED_AFTERWARDS);
        if self.busy_since.is_some_and(|since| self.usual_time.max((now - since) / 4) >= SWAMPED_SYNC) {
            self.slow_spell = Some(self.slow_spell.as_ref().map_or(now, |spell| *spell.start())..=now);
        }
        self.is_swamped = self.slow_spell.as_ref().is_some_and(|spell| now - *spell.start() < LONGEST_SWAMPING);
        if let Some(since) = self.busy_since.take_if(|_| self.durable == self.begun) {
            self.usual_time = (self.usual_time + (now - since).min(LONGEST_REST)) / 2;
        }
    }

    pub(super) fn note_progress(&mut self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        if self.durable == self.begun {
            return Ok(());
        }
        let LogProgress { unfinished, failure } = disk.log_progress();
        self.durable = Mark(self.begun.0 - unfinished);
        failure.map_or(Ok(()), Err)
    }

    /// Waits for the frames that the disk has been given.
    pub(super) fn finish(&mut self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        if self.durable < self.begun {
            disk.sync_log()?;
            (self.durable, self.busy_since) = (self.begun, None);
        }
        Ok(())
    }

    /// The same, with the open frame too.
    pub(super) fn sync_all(&mut self, wal: &mut Wal, disk: &mut dyn Disk) -> Result<(), DiskError> {
        if self.written == self.begun {
            return self.finish(disk);
        }
        wal.append_frame(disk)?;
        if Rule::SyncFirst.holds() {
            disk.sync_log()?;
        }
        self.note_all_durable();
        Ok(())
    }

    pub(super) fn note_all_durable(&mut self) {
        self.note_begun();
        (self.durable, self.busy_since) = (self.begun, None);
    }

    fn note_begun(&mut self) {
        (self.begun, self.urgency, self.due_by) = (self.written, Urgency::default(), Time::NEVER);
    }
}
