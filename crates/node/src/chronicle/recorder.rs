//! What the history's thread does: it turns the peer's notes into records, and decides when to write, sync and shelve them.

use super::intake::Intake;
use super::past::{Past, VersionId};
use super::progress::Times;
use super::record::{Chapter, DocKey, Progress, Record, Stamp, key_of};
use super::shelves::Shelves;
use crate::{platform, random};
use driftline_protocol::Recent;
use driftline_protocol::change::Index;
use driftline_protocol::chronicle::{self, Note};
use driftline_text::Id;
use rustc_hash::{FxHashMap, FxHashSet};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

/// The intake is shelved when it has between this much and twice that, or an eighth of the cap.
const BATCH_BYTES: u64 = 8 << 20;
/// History leaves this much of the volume free, which is well above where the peer stops taking edits.
const KEPT_FREE_BYTES: u64 = 64 << 20;
/// While nothing can be written, this much waits in memory. The rest is dropped.
const MOST_UNWRITTEN_BYTES: usize = 4 << 20;
/// Beyond this many stamps, changes that came close together share one.
const MOST_STAMPS: usize = 32_000;
/// A catch-up brings many, which share a sync.
const NEW_BASES_WAIT: Duration = Duration::from_secs(3);
/// Between two tries after a failure.
const PAUSE: Duration = Duration::from_secs(10);

pub struct Recorder {
    intake: Intake,
    shelves: Shelves,
    documents: FxHashMap<DocKey, Progress>,
    cap_bytes: u64,
    started_ms: u64,
    /// How many more stamps may come before they are counted again.
    room_for_stamps: usize,
    /// How much the intake gathers. It differs between peers, so that those which share a disk do not all shelve at once.
    batch_bytes: u64,
    next_sync: Option<Instant>,
    /// The files still have something that is to be forgotten.
    owes_erasure: bool,
    next_erasure: Instant,
    /// When to try again, if writing has failed.
    retry: Option<Instant>,
}

impl Recorder {
    pub fn open(folder: &Path, cap_bytes: u64, started_ms: u64) -> Recorder {
        let (mut documents, mut undone, mut owes_erasure) =
            (FxHashMap::<_, Progress>::default(), FxHashSet::default(), false);
        let intake = Intake::open(folder, started_ms, |key, record| {
            documents.entry(key).or_default().apply(record);
            undone.extend(matches!(record, Record::Undone(_)).then_some(key));
            owes_erasure |= matches!(record, Record::Erased(..));
        });
        documents.extend(intake.progress_of(&undone));
        Recorder {
            intake,
            shelves: Shelves { folder: folder.into() },
            documents,
            cap_bytes,
            started_ms,
            room_for_stamps: 0,
            batch_bytes: (BATCH_BYTES + u64::from_le_bytes(random()) % BATCH_BYTES).min(cap_bytes / 8),
            next_sync: None,
            owes_erasure,
            next_erasure: Instant::now(),
            retry: None,
        }
    }

    fn times(&self, now: u64) -> Times {
        Times { begun: self.intake.begun_ms, started: self.started_ms, now }
    }

    fn progress(&mut self, key: DocKey) -> &mut Progress {
        self.documents.entry(key).or_default()
    }

    fn is_blocked(&self) -> bool {
        self.retry.is_some() && self.intake.unwritten_bytes() > MOST_UNWRITTEN_BYTES
    }

    fn record(&mut self, key: DocKey, record: Record) {
        self.progress(key).apply(&record);
        if !self.is_blocked() || matches!(record, Record::Erased(..) | Record::Undone(_)) {
            self.intake.push(key, &record);
        }
    }

    pub fn take(&mut self, now_ms: u64, note: Note) {
        let times = self.times(now_ms);
        match note {
            Note::Opened { bases, may_be_old } => {
                let bases = bases.into_iter().map(|(doc, base)| (key_of(&doc), base));
                let undone =
                    bases.filter_map(|(key, base)| self.go_back(key, base, may_be_old).then_some(key)).collect();
                self.documents.extend(self.intake.progress_of(&undone));
            }
            Note::Arrived { doc, change, begins_version, .. } => self.stamp(now_ms, &doc, change, begins_version),
            Note::Flushed => self.next_sync = Some(Instant::now()),
            Note::Chapter(chapter) => self.take_chapter(chapter, times),
            Note::Forget { doc, order, base } => {
                let key = key_of(&doc);
                if self.progress(key).erased.is_none_or(|(done, _)| done != order) {
                    self.record(key, Record::Erased(order, base));
                    self.owes_erasure = true;
                }
            }
            Note::Dropped(doc) => self.forget_chapters(key_of(&doc)),
            Note::Joined { doc, text, base } => {
                let key = key_of(&doc);
                self.forget_chapters(key);
                // A chapter with no steps says only that this was the text at this time.
                let earlier = self.progress(key).next_moment(times).serial;
                let chapter = Chapter { earlier, before: text, after: text, to: base, ..Chapter::default() };
                self.record(key, Record::Chapter(chapter, Vec::new()));
                self.next_sync.get_or_insert(Instant::now() + NEW_BASES_WAIT);
            }
        }
    }

    /// Takes a [`Note::Arrived`].
    pub fn stamp(&mut self, now_ms: u64, doc: &str, change: Id, begins_version: bool) {
        let (key, times) = (key_of(doc), self.times(now_ms));
        let moment = self.progress(key).next_moment(times).beginning_a_version(begins_version);
        self.record(key, Record::Stamp(Stamp { change, moment }));
        self.limit_stamps();
    }

    /// If it has any. The last order stays on record, or the next start would carry that out again.
    fn forget_chapters(&mut self, key: DocKey) {
        let has_some = |it: &&Progress| it.end.is_some() || it.erased.is_none() && it.recorded.serial > 0;
        if let Some(progress) = self.documents.get(&key).filter(has_some) {
            let (order, base) = progress.erased.unwrap_or_default();
            self.record(key, Record::Erased(order, base));
            self.owes_erasure = true;
        }
    }

    /// At a start, a document's base is at this checkpoint. Says whether that undoes any record.
    fn go_back(&mut self, key: DocKey, base: Index, may_be_old: bool) -> bool {
        let Some(progress) = self.documents.get_mut(&key) else { return false };
        if may_be_old {
            // The chapters that such a disk lacks stay. What was erased may come again.
            progress.erased = progress.erased.filter(|&(_, then)| then <= base);
            return false;
        }
        let is_undone =
            progress.end.is_some_and(|(_, to)| to > base) || progress.erased.is_some_and(|(_, then)| then > base);
        if is_undone {
            self.intake.push(key, &Record::Undone(base));
        }
        is_undone
    }

    fn take_chapter(&mut self, told: chronicle::Chapter, times: Times) {
        let (key, is_blocked) = (key_of(&told.doc), self.is_blocked());
        let progress = self.documents.entry(key).or_default();
        let (mut chapter, spent) = progress.date(&told, times);
        if is_blocked {
            return progress.spend(&spent);
        }
        // A compaction is durable only with the store's next flush, but a new base is at once.
        if told.is_logged() {
            self.next_sync.get_or_insert(Instant::now() + NEW_BASES_WAIT);
        }
        chapter.text = progress.wants_text(&chapter).then_some(told.text);
        self.record(key, Record::Chapter(chapter, spent));
    }

    fn limit_stamps(&mut self) {
        if let Some(room) = self.room_for_stamps.checked_sub(1) {
            self.room_for_stamps = room;
            return;
        }
        let count = |documents: &FxHashMap<_, Progress>| documents.values().map(|it| it.stamps.len()).sum::<usize>();
        for (minutes, spares_versions) in [(1, true), (5, true), (1, false), (60, true), (60, false)] {
            if count(&self.documents) > MOST_STAMPS {
                self.documents.values_mut().for_each(|progress| progress.thin(minutes * 60_000, spares_versions));
            }
        }
        self.room_for_stamps = MOST_STAMPS / 4;
    }

    pub fn read(&mut self, now_ms: u64, Recent { chapter: told, revision, is_being_erased }: Recent) -> Past {
        let (key, times) = (key_of(&told.doc), self.times(now_ms));
        let progress = self.progress(key);
        let ((newest, _), seen) = (progress.date(&told, times), progress.seen.map(VersionId));
        let (records, shelf) = match is_being_erased {
            true => (Vec::new(), None),
            false => (self.intake.records(key), self.shelves.open(key, self.intake.batch)),
        };
        Past { text: told.text, revision, seen, newest, records, shelf }
    }

    pub fn look(&mut self, now_ms: u64, doc: &str) -> Option<VersionId> {
        let (key, times) = (key_of(doc), self.times(now_ms));
        let progress = self.progress(key);
        let (before, now) = (progress.seen, progress.next_moment(times).serial);
        self.record(key, Record::Seen(now));
        before.map(VersionId)
    }

    /// When to call [`Recorder::write`], if no note comes before.
    pub fn deadline(&self) -> Option<Instant> {
        let owed = [self.next_sync, self.owes_erasure.then_some(self.next_erasure)];
        self.retry.or(owed.into_iter().flatten().min())
    }

    /// Writes what has come. It leaves nothing for later if this `is_last`.
    pub fn write(&mut self, is_last: bool) {
        if self.retry.is_some_and(|retry| Instant::now() < retry) && !is_last {
            return;
        }
        match (self.try_to_write(is_last), self.retry.take()) {
            (Err(error), was_failing) => {
                if was_failing.is_none() {
                    tracing::warn!(%error, "the history cannot be written for now; edits are saved all the same");
                }
                self.retry = Some(Instant::now() + PAUSE);
            }
            (Ok(()), Some(_)) => tracing::info!("the history is being written again"),
            (Ok(()), None) => {}
        }
    }

    fn try_to_write(&mut self, is_last: bool) -> io::Result<()> {
        let (now, batch_bytes) = (Instant::now(), self.batch_bytes);
        // An erasure may use the last of the disk, since it frees more than it takes.
        let must_erase = self.owes_erasure && (now >= self.next_erasure || is_last);
        if self.intake.unwritten_bytes() > 0 && !must_erase {
            let free = self.shelves.folder.parent().and_then(platform::free_bytes).unwrap_or(u64::MAX);
            if free < KEPT_FREE_BYTES + self.intake.unwritten_bytes() as u64 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.intake.write()?;
        }
        if must_erase || self.intake.new_bytes > batch_bytes {
            self.shelves.take(&self.intake)?;
            self.intake.begin_anew(&self.documents)?;
            (self.owes_erasure, self.next_sync) = (false, None);
            // Emptying a large trash gives thousands of orders, a few at a time.
            self.next_erasure = Instant::now() + PAUSE.min(20 * now.elapsed()).max(4 * now.elapsed());
            self.shelves.trim(self.cap_bytes - 2 * batch_bytes)?;
        } else if self.next_sync.is_some_and(|due| now >= due) || is_last {
            self.intake.sync()?;
            self.next_sync = None;
        }
        Ok(())
    }
}
