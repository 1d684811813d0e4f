//! Deciding when a fold or a purge is worth its cost, and doing them a little at a time.
//!
//! A fold reads and writes a whole base, so under load it waits until there is much to gain. Once the fleet is quiet,
//! everything is tidied, and no marker is left in memory or on disk.

use super::Library;
use super::entry::Entry;
use crate::api::Witness;
use crate::change::DocId;
use crate::time::Time;
use driftline_text::PurgeCursor;
use rand::Rng;
use std::ops::Range;
use std::time::Duration;

/// Replaying a byte of journal takes some fifty times as long as loading a byte of base. Folding at a fraction of that
/// keeps a document quick to open, without writing a large base too often.
const REPLAY_COST: u64 = 8;
/// How long markers may wait on disk for company: many of them, and a few.
const MANY_MARKERS_WAIT: Duration = Duration::from_secs(150);
const FEW_MARKERS_WAIT: Duration = Duration::from_secs(2 * 3600);
/// How long a view may go unpurged, and how long after its last use it is idle.
const VIEW_WAIT: Duration = Duration::from_secs(120);

/// How long after a checkpoint it is put to use.
const CHECKPOINT_WAIT: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(28);

/// One step's work, and the pause after it, in which edits get their turn.
const STEP_BYTES: u64 = 128 << 10;
const STEP_RUNS: usize = 20_000;
const PAUSE: Duration = Duration::from_millis(25);
/// Longer than most gaps between two keystrokes.
const TYPING_PAUSE: Duration = Duration::from_millis(500);

pub struct Tidying {
    look_at: Time,
    step_at: Time,
    to_fold: Vec<DocId>,
    to_purge: Vec<DocId>,
    /// The markers that were folded away are in the log and the layers until the next flush.
    flush_after: bool,
    typing_until: Time,
}

impl Tidying {
    pub fn new(now: Time) -> Tidying {
        Tidying {
            look_at: now + VIEW_WAIT,
            step_at: Time::NEVER,
            to_fold: Vec::new(),
            to_purge: Vec::new(),
            flush_after: false,
            typing_until: now,
        }
    }

    pub fn deadline(&self) -> Time {
        self.look_at.min(self.step_at)
    }

    pub fn note_typing(&mut self, now: Time) {
        self.typing_until = now + TYPING_PAUSE;
    }

    pub fn look_later(&mut self, now: Time) {
        self.look_at = self.look_at.min(now + VIEW_WAIT);
    }
}

impl Library {
    /// A peer that is not a member folds nothing: its reports will be made from its journals.
    pub fn tidy(&mut self, is_member: bool) {
        self.store.is_typed_on = self.now < self.tidying.typing_until;
        self.review_damage();
        if is_member {
            self.finish_deletes();
        }
        if self.tidying.look_at <= self.now {
            self.tidying.look_at = Time::NEVER;
            self.look(is_member);
        }
        if self.tidying.step_at <= self.now {
            self.step();
        }
    }

    /// Under load it waits: a neighbour that is a little behind would need a whole base for whatever was folded, and
    /// every peer would be busy at the same moment.
    pub(super) fn tidy_after_checkpoint(&mut self) {
        let wait = if self.is_quiet() { PAUSE } else { self.rng.random_range(CHECKPOINT_WAIT) };
        self.tidying.look_at = self.tidying.look_at.min(self.now + wait);
    }

    fn is_quiet(&self) -> bool {
        self.progress.purge.cut.includes(&self.have)
    }

    fn look(&mut self, is_member: bool) {
        let quiet = self.is_quiet();
        let to_fold = self.docs_where(|entry| is_member && !entry.damaged && self.is_worth_folding(entry, quiet));
        self.tidying.to_fold = to_fold.collect();
        self.tidying.flush_after |= quiet && !self.tidying.to_fold.is_empty();
        for doc in self.viewed.clone() {
            self.look_at_view(doc, quiet);
        }
        if self.stranded.is_empty() && !self.owes_reports() && is_member {
            let done = self.settled_or_lost();
            self.receipts.expire(&mut self.store, self.now, &done);
        }
        self.tidying.step_at = self.tidying.step_at.min(self.now);
    }

    fn is_worth_folding(&self, entry: &Entry, quiet: bool) -> bool {
        let (base, waited) = (&entry.base, self.now - entry.untidy_since);
        let outgrown = entry.journal.bytes > self.thresholds.journal_bytes.max(base.bytes / REPLAY_COST)
            && base.at < self.progress.held.index;
        let many = (base.markers + entry.journal.deleted) * 2 > base.live_bytes.max(4096);
        let purges = base.purged < self.progress.purge.index;
        let overdue = waited > if many { MANY_MARKERS_WAIT } else { FEW_MARKERS_WAIT };
        !entry.is_tidy() && (outgrown || quiet || (purges && overdue))
    }

    pub(super) fn is_view_idle(&self, doc: DocId) -> bool {
        let entry = self.entry(doc);
        entry.watchers == 0 && entry.view.as_ref().is_some_and(|view| self.now - view.used >= VIEW_WAIT)
    }

    fn look_at_view(&mut self, doc: DocId, quiet: bool) {
        let (now, level, interim) =
            (self.now, self.purge_level(doc).index, self.shows_old_copy(doc) || self.preview(doc).is_some());
        let is_current = self.entry(doc).view.as_ref().is_some_and(|view| view.purged.0 >= level);
        if self.is_view_idle(doc) && !(self.has_shed(doc) && is_current) {
            return self.drop_view(doc);
        }
        self.shed_view(doc);
        let entry = &mut self.entries[doc.0 as usize];
        let Some(view) = &mut entry.view else { return };
        if entry.watchers == 0 {
            view.weight = view.heap_bytes();
        }
        let unpurged = view.purged.0 < level && !interim;
        let many = view.markers() * 8 > view.document.live_bytes() as u64;
        if unpurged && view.purging.is_none() && (quiet || many || now - view.purged.1 >= VIEW_WAIT) {
            (view.purged, view.purging) = ((level, now), Some(PurgeCursor::default()));
            self.tidying.to_purge.push(doc);
        } else if unpurged || entry.watchers == 0 {
            self.tidying.look_later(now);
        }
    }

    fn step(&mut self) {
        let mut spent = 0;
        while spent < STEP_BYTES {
            // A view that has shed its markers is built again, which is quick once its base has been purged.
            let shed = self.tidying.to_purge.last().filter(|&&doc| self.has_shed(doc));
            if let Some(at) = shed.and_then(|shed| self.tidying.to_fold.iter().position(|doc| doc == shed)) {
                let doc = self.tidying.to_fold.swap_remove(at);
                spent += self.fold_for_tidiness(doc);
            } else if let Some(doc) = self.tidying.to_purge.pop() {
                spent += self.purge_view(doc);
            } else if let Some(doc) = self.tidying.to_fold.pop() {
                spent += self.fold_for_tidiness(doc);
            } else {
                if std::mem::take(&mut self.tidying.flush_after) {
                    self.store.want_thorough_flush();
                }
                self.tidying.step_at = Time::NEVER;
                return;
            }
        }
        self.tidying.step_at = self.now + PAUSE;
    }

    /// Returns the work done, in bytes.
    fn fold_for_tidiness(&mut self, doc: DocId) -> u64 {
        let work = 2048 + self.entry(doc).base.bytes + self.entry(doc).journal.bytes;
        if self.is_large(doc) && self.is_coding() {
            self.tidying.look_later(self.now);
            return 0;
        }
        self.fold(doc);
        work
    }

    /// Returns the work done, in bytes.
    fn purge_view(&mut self, doc: DocId) -> u64 {
        let (stable, has_shed) = (self.purge_level(doc).clone(), self.has_shed(doc));
        let Some(view) = &mut self.entries[doc.0 as usize].view else { return 0 };
        let Some(cursor) = &mut view.purging else { return 0 };
        let (markers, bytes) = (view.shed.markers + view.document.markers(), view.document.live_bytes() as u64);
        if has_shed {
            // It no longer knows which deletes made its markers. If the base is damaged, the repair will replace it.
            view.purging = None;
            let _same_text = self.make_view_whole(doc);
        } else if view.document.purge_some(&stable.cut, cursor, STEP_RUNS) {
            view.purging = None;
        } else {
            self.tidying.to_purge.push(doc);
        }
        if self.entry(doc).view.as_ref().is_some_and(|view| view.markers() < markers) {
            self.witness(|library| Witness::Discarded { doc: library.name(doc).clone(), checkpoint: stable.index });
        }
        bytes + markers
    }
}
