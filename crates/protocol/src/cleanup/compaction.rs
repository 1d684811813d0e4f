//! Deciding when compacting a journal or purging a view is worth its cost, and doing that a little at a time.
//!
//! A compaction reads and writes a whole base, so under load it waits until there is much to gain. Once the fleet is quiet
//! every document is done, but for large ones that have only grown a little. A *review* lists the work, and *steps* with pauses between them go through the list.

use crate::allowance::{Allowance, Pacer, Task};
use crate::change::{DocId, Index};
use crate::documents::{
    Documents, Metadata, VIEW_IDLE_AFTER, awaits_preparation, journal, may_compact, purge_view, review_views,
};
use crate::env::Env;
use crate::ledger::Standing;
use crate::naming::is_hidden;
use crate::store::Room;
use crate::time::Time;
use rand::Rng;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// Replaying a byte of journal takes some fifty times as long as loading a byte of base. Compacting at a fraction of that
/// keeps a document quick to open, without writing a large base too often.
const REPLAY_COST: u64 = 8;
/// Even a disk whose room is spent can write such a base again.
const SMALL_BASE_BYTES: u64 = 1 << 20;
/// How long markers may wait on disk for company: many of them, and a few.
const MANY_MARKERS_WAIT: Duration = Duration::from_secs(150);
const FEW_MARKERS_WAIT: Duration = Duration::from_secs(2 * 3600);
/// How long a few lines may wait to be moved into a large base. Only a base without a journal is compared with neighbours'.
const FEW_LINES_WAIT: Duration = Duration::from_secs(24 * 3600);
/// How long a view may go unpurged, and how long work that could not be done is put off.
const REVIEW_WAIT: Duration = VIEW_IDLE_AFTER;
/// How long after a start the long journals that it has found are compacted. A peer that is stopped before any of the other
/// waits has ended would otherwise never compact, and each of its starts would take longer than the last.
const START_WAIT: Duration = Duration::from_secs(2);
/// The same on a volume that is nearly full.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(60);
/// How long after a checkpoint it is put to use.
const CHECKPOINT_WAIT: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(28);

const LONG_JOURNAL_BYTES: u64 = 128 << 10;
/// A view is purged so many runs at a time.
const STEP_RUNS: usize = 20_000;
/// After a step, so that edits get their turn.
const PAUSE: Duration = Duration::from_millis(25);
/// Under load, a slow turn with a step is followed by a pause of so many times its length. Otherwise all slow peers would spend all
/// their time on the backlog that a removal frees, at the same moment.
const PAUSES_AFTER_A_SLOW_TURN: u32 = 20;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Under load, saves have a swamped disk to themselves.
const SWAMPED_PAUSE: Duration = Duration::from_secs(2);

/// Whether memory has room for a large base.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LargeBases {
    /// One may be loaded.
    Allowed,
    /// A job has one already.
    Postponed,
}

/// The work that the last review found.
pub struct Compactor {
    started: Time,
    review_at: Time,
    step_at: Time,
    pacer: Pacer,
    to_compact: Vec<DocId>,
    to_purge: Vec<DocId>,
    /// The markers that were compacted away stay in the store's log and layers until its next flush.
    flush_after: bool,
    /// The last review put work off because there were edits that are not stable.
    was_busy: bool,
    /// The documents in which a compaction has found nothing to do, with their [`levels`] then. With no checkpoint for days,
    /// each further try would read a longer journal in vain.
    fruitless: BTreeMap<DocId, Levels>,
}

impl Compactor {
    pub(super) fn new(started: Time, documents: &Documents) -> Compactor {
        let is_long = |meta: &Metadata| has_many_markers(meta) || meta.journal.bytes > LONG_JOURNAL_BYTES;
        let wait = if documents.catalog.iter().any(|(_, meta)| is_long(meta)) { START_WAIT } else { REVIEW_WAIT };
        let (review_at, step_at) = (started + wait, Time::NEVER);
        let (to_compact, to_purge, flush_after, was_busy, fruitless) = Default::default();
        Compactor {
            started,
            review_at,
            step_at,
            pacer: Pacer::default(),
            to_compact,
            to_purge,
            flush_after,
            was_busy,
            fruitless,
        }
    }

    /// When the next review or step is due.
    pub fn deadline(&self, documents: &Documents) -> Time {
        self.review_at.min(documents.views.review_at()).min(self.step_at)
    }

    /// There may be new work. Under load it waits: a neighbour that is a little behind would need a whole base for whatever
    /// was compacted, and every peer would be busy at the same moment.
    pub fn review_soon(&mut self, env: &mut Env, documents: &Documents) {
        let wait = if is_quiet(documents) { PAUSE } else { env.rng.random_range(CHECKPOINT_WAIT) };
        self.review_at = self.review_at.min(env.now + wait);
    }

    /// The edits that it waited for may have been withdrawn, and then no checkpoint need follow.
    pub(super) fn read_ledger(&mut self, documents: &Documents) {
        if self.was_busy && is_quiet(documents) {
            self.review_at = Time::default();
        }
    }

    fn review_later(&mut self, now: Time) {
        self.review_at = self.review_at.min(now + REVIEW_WAIT);
    }

    /// Lists the work and evicts idle views, if that is due. Returns whether it was.
    ///
    /// A peer that is not a member compacts nothing: its reports will be made from its journals. A document `is_owed` while a
    /// neighbour on a thin link is waiting its turn for it.
    pub fn review(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        standing: Option<Standing>,
        is_owed: impl Fn(DocId) -> bool,
    ) -> bool {
        if self.review_at.min(documents.views.review_at()) > env.now {
            return false;
        }
        self.review_at = Time::NEVER;
        let is_quiet = is_quiet(documents);
        self.was_busy = !is_quiet;
        let is_due = |meta: &Metadata| {
            let pays = || is_quiet || pays(env, documents, meta, self.started);
            !meta.is_damaged() && !meta.is_clean() && !can_wait(env, meta) && pays()
        };
        self.to_compact =
            documents.catalog.docs_where(|meta| standing == Some(Standing::Member) && is_due(meta)).collect();
        // The neighbour would need a net change, even if it has nearly all that the journal has.
        let may_wait = !is_quiet && env.store.room != Room::Spent;
        let is_short = |doc: DocId| documents.catalog[doc].journal.bytes < env.thresholds.replay_bytes as u64;
        if self.to_compact.extract_if(.., |&mut doc| may_wait && is_short(doc) && is_owed(doc)).count() > 0 {
            self.review_later(env.now);
        }
        self.fruitless.retain(|&doc, then| !is_quiet && levels(documents, doc) == *then);
        self.to_compact.retain(|doc| !self.fruitless.contains_key(doc));
        if !is_quiet {
            // The next review may come before the list is done, so the last have the most to gain.
            self.to_compact.sort_by_key(|&doc| {
                let meta = &documents.catalog[doc];
                (meta.journal.bytes / env.thresholds.journal_bytes.max(1), Reverse(meta.dirty_since))
            });
        }
        self.flush_after |= is_quiet && !self.to_compact.is_empty();
        let patience = if is_quiet { Duration::ZERO } else { REVIEW_WAIT };
        let views = review_views(env, documents, patience);
        self.to_purge.extend(views.to_purge);
        if views.is_unfinished || documents.catalog.iter().any(|(_, meta)| !meta.is_clean() && can_wait(env, meta)) {
            self.review_later(env.now);
        }
        // No further checkpoint need come, while a member is away and nobody types.
        let due_times = documents.catalog.iter().filter_map(|(_, meta)| markers_due_at(documents, meta, self.started));
        if let Some(due_at) = due_times.filter(|&at| at > env.now && !is_quiet).min() {
            self.review_at = self.review_at.min(due_at.max(env.now + REVIEW_WAIT));
        }
        self.step_at = self.step_at.min(env.now);
        true
    }

    /// Does some of the listed work, if that is due.
    pub fn step(&mut self, env: &mut Env, documents: &mut Documents, large: LargeBases) {
        self.pacer.advance(env.now, PAUSES_AFTER_A_SLOW_TURN, LONGEST_PAUSE);
        if self.was_busy && self.step_at < self.pacer.goes_on() {
            env.counts.bump("compaction rests after a slow turn");
            self.step_at = self.pacer.goes_on();
        }
        if self.step_at > env.now {
            return;
        }
        // Its steps are few, so each has a count of its own.
        let own = self.pacer.rests_until.map(|_| Allowance::of(env.thresholds.turn));
        let mut has_worked = false;
        while !has_worked || !own.as_ref().unwrap_or(&env.allowance).is_spent(Task::Unawaited) {
            if !self.to_compact.is_empty()
                && env.chronicler.gauge().is_some_and(|it| it().holds_up_compaction(env.store.room))
            {
                break;
            }
            // A view that has shed its markers is built again, which is quick once its base has been purged.
            let shed = self.to_purge.last().filter(|&&doc| documents.views.has_shed(doc));
            if let Some(at) = shed.and_then(|shed| self.to_compact.iter().position(|doc| doc == shed)) {
                if awaits_preparation(env, documents, self.to_compact[at]) {
                    break;
                }
                let doc = self.to_compact.swap_remove(at);
                self.compact(env, documents, doc, large);
            } else if let Some(doc) = self.to_purge.pop() {
                purge_view(env, documents, doc, STEP_RUNS);
                if documents.views.get(doc).is_some_and(|view| view.purging.is_some()) {
                    self.to_purge.push(doc);
                }
            } else if self.was_busy && !self.to_compact.is_empty() && env.store.syncs.is_swamped() {
                self.step_at = env.now + SWAMPED_PAUSE;
                return;
            } else if self.to_compact.last().is_some_and(|&doc| awaits_preparation(env, documents, doc)) {
                break;
            } else if let Some(doc) = self.to_compact.pop() {
                self.compact(env, documents, doc, large);
            } else {
                if std::mem::take(&mut self.flush_after) {
                    env.store.want_thorough_flush();
                }
                self.step_at = Time::NEVER;
                return;
            }
            has_worked = true;
        }
        if has_worked {
            self.pacer.time(env.now);
        }
        self.step_at = env.now + PAUSE;
    }

    fn compact(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId, large: LargeBases) {
        if large == LargeBases::Postponed && documents.is_large(doc, &env.thresholds)
            || waits_for_room(env, documents, doc, self.started)
            || !may_compact(env, documents, doc)
        {
            return self.review_later(env.now);
        }
        let before = levels(documents, doc);
        if documents.compact(env, doc).is_some() && levels(documents, doc) == before {
            env.counts.bump("compacted in vain");
            self.fruitless.insert(doc, before);
        }
    }

    pub(super) fn check_invariants(&self, documents: &Documents) {
        let has_work = !self.to_compact.is_empty() || !self.to_purge.is_empty() || self.flush_after;
        assert!(!has_work || self.step_at < Time::NEVER, "work is listed, and no step is due");
        for (doc, view) in documents.views.iter() {
            assert!(view.purging.is_none() || self.to_purge.contains(&doc), "a view's purge will never end");
        }
    }
}

type Levels = [Index; 4];

/// How far the document's base is compacted and purged, and how far it could be.
fn levels(documents: &Documents, doc: DocId) -> Levels {
    let base = &documents.catalog[doc].base;
    [base.at, base.purged, documents.level(doc).index, documents.purge_level(doc).index]
}

/// Whether all that people have written is stable, and may be purged.
///
/// Hidden documents do not count. Peers go on writing seals and answers for minutes after the last key, and each of those
/// would put off the cleanup of every document by two checkpoints.
fn is_quiet(documents: &Documents) -> bool {
    let purged = documents.progress.purged();
    let is_stable = |meta: &Metadata| {
        meta.base.changed <= purged.index && !meta.journal.goes_beyond(|tip| purged.cut.contains(tip))
    };
    purged.cut.includes(documents.have())
        || documents.previews.iter().all(|(doc, _)| is_hidden(documents.identity(doc)))
            && documents.catalog.iter().all(|(_, meta)| is_stable(meta) || is_hidden(&meta.identity))
}

/// Whether a compaction would write a large base again, with no marker to drop and little to add.
fn can_wait(env: &Env, meta: &Metadata) -> bool {
    let (base, journal) = (&meta.base, &meta.journal);
    let is_slight = base.live_bytes > SMALL_BASE_BYTES && journal.bytes < base.live_bytes / REPLAY_COST.pow(2);
    is_slight && base.markers + journal.deleted == 0 && env.now - meta.dirty_since < FEW_LINES_WAIT
}

/// Whether to put a long journal off, on a volume that has less free than it takes.
///
/// What lies beyond the cut is written again, or keeps the whole journal in place. So the compaction would only take the room
/// that the next one needs. And one that finds no room starts the peer again, so a neighbour's newer base must get a turn first.
fn waits_for_room(env: &mut Env, documents: &Documents, doc: DocId, started: Time) -> bool {
    let bytes = documents.catalog[doc].journal.bytes;
    let is_tight = env.store.room == Room::Spent || matches!(env.store.room, Room::Free(free) if free < bytes);
    is_tight
        && bytes > env.thresholds.long_journal_bytes
        && (env.now < started + TIME_TO_CATCH_UP
            || journal::bytes_beyond(&mut env.store, doc, &documents.level(doc).cut) > SMALL_BASE_BYTES)
}

fn has_many_markers(meta: &Metadata) -> bool {
    (meta.base.markers + meta.journal.deleted) * 2 > meta.base.live_bytes.max(4096)
}

/// Whether a compaction is worth its cost even under load.
fn pays(env: &Env, documents: &Documents, meta: &Metadata, started: Time) -> bool {
    let (base, journal, progress) = (&meta.base, &meta.journal, &documents.progress);
    let share = if meta.has_segments { env.thresholds.segment_bytes } else { base.bytes / REPLAY_COST };
    let least = if env.keeps_journals { env.thresholds.long_journal_bytes } else { env.thresholds.journal_bytes };
    let has_outgrown = journal.bytes > least.max(share);
    let is_cheap = base.bytes < SMALL_BASE_BYTES || meta.has_segments;
    let frees_room = env.store.room == Room::Spent && journal.bytes > 0 && is_cheap;
    ((has_outgrown || frees_room) && base.at < progress.held().index)
        || markers_due_at(documents, meta, started).is_some_and(|at| env.now >= at)
}

/// When the document is to be purged even in a fleet that is not quiet. Nothing says how long markers have waited before the peer `started`.
fn markers_due_at(documents: &Documents, meta: &Metadata, started: Time) -> Option<Time> {
    (!meta.is_clean() && meta.base.purged < documents.progress.purged().index).then(|| match has_many_markers(meta) {
        true if meta.dirty_since <= started => started,
        true => meta.dirty_since + MANY_MARKERS_WAIT,
        false => meta.dirty_since + FEW_MARKERS_WAIT,
    })
}
