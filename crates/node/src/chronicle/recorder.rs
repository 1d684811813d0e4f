//! What the history's thread does: it turns the peer's notes into records, and decides when to write, sync and shelve them.

use super::dating::{Dated, Extent, Openings, date};
use super::headroom::Headroom;
use super::intake::{Intake, Records};
use super::keys::Keys;
use super::past::{Past, VersionId};
use super::progress::Times;
use super::record::{
    Chapter, DocKey, Found, Moment, PIECE_BYTES, Progress, Record, Stamp, Told, Withheld, back_to_an_erasure, chapters,
    key_of,
};
use super::shelves::{Shelf, Shelves};
use super::stamping::Typing;
use super::timeline::{Reading, on_the_clock};
use crate::files::Folder;
use crate::random;
use driftline_protocol::Recent;
use driftline_protocol::change::Index;
use driftline_protocol::chronicle::{Arrival, Held, Note, Player, Shown, Work, is_within};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

/// The intake is shelved when it has between this much and twice that, or an eighth of the cap.
const BATCH_BYTES: u64 = 8 << 20;
/// Shelving waits until no copy has been told for so long. It takes dozens of syncs, and a cleanup that went on meanwhile
/// would queue a copy of every document in memory. See journal/history-during-cleanup.md.
pub const CALM: Duration = Duration::from_secs(120);
/// It waits no longer once the intake has so many batches, or an eighth of the cap.
const MOST_BATCHES: u64 = 8;
/// So much is written without waiting for the other notes that are queued.
const WRITE_BYTES: usize = 512 << 10;
/// While nothing can be written, this much waits in memory. The rest is dropped.
const MOST_UNWRITTEN_BYTES: usize = 4 << 20;
/// Beyond this many stamps, the documents with most keep theirs only in the files.
const MOST_STAMPS: usize = 32_000;
/// Stamps that come within this time share a sync.
const STAMPS_WAIT: Duration = Duration::from_secs(3);
/// For so long, by the fleet's age, an operator can undo the erasure of another who turns out to be a thief.
const WITHHELD_SECONDS: u64 = 7 * 86_400;
/// The intake may grow until only so much is free, which is a little above where the peer stops taking edits.
const LAST_KEPT_FREE_BYTES: u64 = 20 << 20;
/// Between two tries to expire chapters for which memory is short.
const EXPIRY_PAUSE_MS: u64 = 3_600_000;
/// Between two tries after a failure.
const PAUSE: Duration = Duration::from_secs(10);

/// For its timers. The times of changes come with the notes.
pub type Clock = Box<dyn Fn() -> Instant>;

pub struct Recorder {
    clock: Clock,
    pub headroom: Headroom,
    /// The size of a chapter or a text beyond which it is cut up. Only tests change it.
    pub piece_bytes: usize,
    /// The fleet's, in seconds. Zero until the ledger has moved in this run.
    age: u64,
    /// The documents that have withheld chapters whose age is yet to be noted.
    unaged: Vec<DocKey>,
    /// Versions have been lost since [`Recorder::take_loss`].
    has_lost: bool,
    intake: Intake,
    shelves: Shelves,
    keys: Keys,
    /// Boxed, since up to half of a table is empty.
    documents: FxHashMap<DocKey, Box<Progress>>,
    cap_bytes: u64,
    /// At the last reading of the clock.
    uptime_ms: u64,
    /// No note has been lost since then.
    started_ms: u64,
    /// The documents that the disk has lost from its trash, each with the last time at which it is known to have been there.
    awaited: FxHashMap<DocKey, u64>,
    typing: FxHashMap<DocKey, Typing>,
    /// The stamps that further keys may join. They are recorded at the next write.
    open_stamps: FxHashMap<DocKey, Stamp>,
    /// How many more stamps may come before they are counted again.
    room_for_stamps: usize,
    /// How much the intake gathers. It differs between peers, so that those which share a disk do not all shelve at once.
    batch_bytes: u64,
    /// See [`CALM`].
    calm_at: Instant,
    next_sync: Option<Instant>,
    /// The files still have something that is to be forgotten.
    owes_erasure: bool,
    next_erasure: Instant,
    /// When to look at what is withheld.
    next_expiry_ms: u64,
    /// The shelves may exceed the cap.
    owes_trim: bool,
    /// Notes have come since the intake's head was last written.
    owes_head: bool,
    /// When to try again, if writing has failed.
    retry: Option<Instant>,
}

impl Recorder {
    pub fn open(folder: Rc<dyn Folder>, clock: Clock, cap_bytes: u64, started: Reading) -> io::Result<Recorder> {
        let (mut documents, mut undone, mut owes_erasure) =
            (FxHashMap::<_, Box<Progress>>::default(), FxHashSet::default(), false);
        let shelves = Shelves::new(folder.clone());
        let recall = |timeline: &mut _| shelves.recall(timeline);
        let intake = Intake::open(folder, started.wall_ms, recall, |key, record| {
            documents.entry(key).or_default().apply(record);
            undone.extend(matches!(record, Record::Undone(_)).then_some(key));
            owes_erasure |= matches!(record, Record::Erased(..) | Record::Expired(..));
        })?;
        documents.extend(intake.progress_of(&undone).map(|(key, it)| (key, Box::new(it))));
        let mut recorder = Recorder {
            headroom: Headroom::default(),
            piece_bytes: PIECE_BYTES,
            age: 0,
            unaged: Vec::new(),
            has_lost: false,
            awaited: FxHashMap::default(),
            typing: FxHashMap::default(),
            open_stamps: FxHashMap::default(),
            uptime_ms: started.uptime_ms,
            started_ms: intake.timeline.latest(),
            intake,
            shelves,
            keys: Keys::default(),
            documents,
            cap_bytes,
            room_for_stamps: 0,
            batch_bytes: (BATCH_BYTES + u64::from_le_bytes(random()) % BATCH_BYTES).min(cap_bytes / 8),
            calm_at: clock(),
            // The last run may have been killed before its sync.
            next_sync: Some(clock()),
            owes_erasure,
            next_expiry_ms: 0,
            owes_trim: true,
            owes_head: false,
            next_erasure: clock(),
            clock,
            retry: None,
        };
        if recorder.intake.may_lack_records {
            recorder.make_up_for_damage()?;
        }
        let is_unaged = |it: &Progress| it.withheld.last().is_some_and(|last| it.age_of(last).is_none());
        recorder.unaged.extend(recorder.documents.iter().filter(|(_, it)| is_unaged(it)).map(|(key, _)| key));
        Ok(recorder)
    }

    /// Later, a shelf that failed to open would pass for an empty one, and its versions would be told again.
    fn make_up_for_damage(&mut self) -> io::Result<()> {
        for key in self.shelves.keys()? {
            if self.progress(key).end.is_none() {
                self.doubt_the_trash(key, false, self.started_ms);
                self.recover_progress_from(self.shelves.open(key, self.intake.batch)?, key);
            }
        }
        // What is erased must leave the files, even if the record of that is lost. An erasure in this intake may be unfinished.
        let recent = FxHashSet::from_iter(self.intake.keys());
        for (key, it) in self.documents.iter_mut().filter(|(_, it)| !it.erasures.is_empty() && it.withheld.is_empty()) {
            let at_ms = if recent.contains(key) { 0 } else { self.started_ms };
            it.withheld.push(Withheld { at_ms, authors: Vec::new(), erasures: Vec::new() });
            self.owes_erasure = true;
        }
        Ok(())
    }

    /// The time that the other methods take. Readings must come in the order in which they were made.
    pub fn time_of(&mut self, Reading { wall_ms, uptime_ms }: Reading) -> u64 {
        let passed = uptime_ms.saturating_sub(std::mem::replace(&mut self.uptime_ms, uptime_ms));
        if self.intake.timeline.advance(wall_ms, Some(passed)) {
            self.intake.push_head_with_timeline();
            self.next_sync = Some((self.clock)());
        }
        self.intake.timeline.latest()
    }

    fn times(&self, now: u64) -> Times {
        Times { begun: self.intake.begun_ms, started: self.started_ms, damaged: self.intake.damaged_ms, now }
    }

    fn progress(&mut self, key: DocKey) -> &mut Progress {
        self.documents.entry(key).or_default()
    }

    fn is_blocked(&self) -> bool {
        self.retry.is_some() && self.intake.unwritten_bytes() > MOST_UNWRITTEN_BYTES
    }

    fn record(&mut self, key: DocKey, record: Record) {
        self.progress(key).apply(&record);
        if !self.is_blocked() || !matches!(record, Record::Stamp(_) | Record::Spilled(_) | Record::Seen(_)) {
            self.intake.push(key, &record);
            self.next_sync.get_or_insert_with(|| (self.clock)() + STAMPS_WAIT);
        }
    }

    pub fn take(&mut self, now_ms: u64, note: Note) {
        let now = Moment::at_serial(now_ms);
        if !self.awaited.is_empty() {
            self.note_returns(now_ms, &note);
        }
        match note {
            Note::Opened { docs, may_be_old } => self.begin(now_ms, docs, may_be_old),
            Note::Arrived(doc, arrival) => {
                let key = self.keys.of(doc);
                self.stamp(now_ms, key, arrival)
            }
            Note::Shown(shown) => {
                // Room may have come back since the last try, and this copy will not come again.
                if self.is_blocked() && self.may_append(false) {
                    let written = self.intake.write();
                    self.note_outcome(written);
                }
                // A compaction is durable only with the store's next flush, but another copy is at once.
                if shown.next.is_some() {
                    self.next_sync = Some((self.clock)());
                    self.typing.remove(&key_of(&shown.doc));
                }
                self.take_shown(now_ms, *shown);
                self.calm_at = (self.clock)() + CALM;
            }
            Note::Compacted(doc, from, to) => {
                if (from..to).contains(&self.progress(key_of(&doc)).told.level) {
                    self.record(key_of(&doc), Record::Compacted(from, to));
                }
            }
            Note::Unreadable(doc) => self.note_unknown(key_of(&doc), now),
            Note::Filed(docs) => {
                docs.into_iter().for_each(|(doc, is_trashed)| self.file(key_of(&doc), is_trashed, now))
            }
            Note::Aged(age) => self.note_age(age.as_secs()),
            Note::Flushed => self.next_sync = Some((self.clock)()),
            Note::Dropped(doc) => self.erase_if(key_of(&doc), |_| true),
            Note::OrderedElsewhere(doc, orders) => {
                self.erase_if(key_of(&doc), |it| orders.iter().any(|order| !it.erasures.contains(order)))
            }
        }
        (self.intake.complete_ms, self.owes_head) = (now_ms, true);
        if self.is_blocked() {
            self.note_loss(now_ms);
        }
        if self.retry.is_none()
            && (self.intake.unwritten_bytes() > WRITE_BYTES
                || self.intake.new_bytes > self.most_intake_bytes().max(WRITE_BYTES as u64))
        {
            self.write(false);
        }
    }

    /// No note says that a document has come back live. Whether it was in the trash meanwhile is not known.
    fn note_returns(&mut self, now_ms: u64, note: &Note) {
        let docs = match note {
            Note::Arrived(doc, _) => vec![doc],
            Note::Shown(shown) => vec![&shown.doc],
            Note::Filed(docs) => docs.iter().map(|(doc, _)| doc).collect(),
            _ => return,
        };
        for key in docs.into_iter().map(|doc| key_of(doc)) {
            if let Some(known_ms) = self.awaited.remove(&key) {
                self.file(key, false, Moment::default().spanning(known_ms.min(now_ms), now_ms));
            }
        }
    }

    /// Notes have been dropped, the last of them at this time.
    pub fn note_loss(&mut self, at_ms: u64) {
        self.started_ms = self.started_ms.max(at_ms);
        self.intake.damaged_ms = self.intake.damaged_ms.max(at_ms);
    }

    /// Whether a chapter could not be written since the last call.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost)
    }

    /// Whether the last write has failed, or found no room.
    pub fn is_failing(&self) -> bool {
        self.retry.is_some()
    }

    fn note_age(&mut self, age: u64) {
        self.age = age;
        for key in std::mem::take(&mut self.unaged) {
            if let Some(at_ms) = self.progress(key).withheld.iter().map(|it| it.at_ms).max() {
                self.record(key, Record::Aged(at_ms, age));
            }
        }
    }

    fn begin(&mut self, now_ms: u64, docs: Vec<Held>, may_be_old: bool) {
        self.close_stamps();
        let last_of = |it: &Progress| it.stamps.last().map_or(it.told_ms, |stamp| stamp.moment.at_ms());
        let last_ms = self.documents.values().map(|it| last_of(it)).max().unwrap_or(0);
        let (is_old, begun_ms) = (std::mem::take(&mut self.intake.is_old), self.intake.begun_ms);
        let (since_ms, lacks_compactions) =
            (self.intake.complete_ms + 1, std::mem::take(&mut self.intake.lacks_compactions));
        let since = |then: u64| Moment::default().spanning(then.min(now_ms), now_ms);
        self.started_ms = now_ms;
        if !docs.is_empty() && self.documents.is_empty() {
            // The peer is older than its history.
            self.intake.timeline.begin_at_any_time();
            self.intake.push_head_with_timeline();
        }
        let mut trash = BTreeMap::from_iter(self.documents.keys().map(|&key| (key, None)));
        self.awaited.clear();
        for Held { doc, level, tips, is_trashed } in docs {
            let key = key_of(&doc);
            if lacks_compactions && self.progress(key).end.is_some() && level > self.progress(key).told.level {
                self.record(key, Record::MayBeCompacted(level));
            }
            let progress = self.progress(key);
            let is_new = progress.end.is_none() && !progress.has_begun;
            if is_new && is_old {
                let at_ms = progress.recorded.at_ms().max(begun_ms);
                self.record(key, Record::Begun(at_ms, Told { level, tips: Vec::new() }));
            } else if is_new && progress.stamps.is_empty() && !progress.has_spilled {
                self.doubt_the_trash(key, is_trashed, now_ms);
                self.record(key, Record::Begun(now_ms, Told { level, tips }));
            } else {
                let (known, serial) =
                    (progress.found.last().map_or(&progress.told, |it| &it.told), progress.last_serial);
                if may_be_old || level > known.level || !tips.iter().all(|&tip| is_within(&known.tips, tip)) {
                    self.record(
                        key,
                        Record::Found(Found { at_ms: now_ms, since_ms, serial, told: Told { level, tips } }),
                    );
                }
                if may_be_old {
                    self.note_unknown(key, since(last_ms));
                }
            }
            trash.insert(key, Some(is_trashed));
        }
        for (key, is_trashed) in trash {
            let (filed, was_trashed) = self.progress(key).filings.last().copied().unwrap_or_default();
            let may_lack_notes = is_old || self.intake.damaged_ms >= last_ms || last_ms > now_ms;
            let known_ms = if may_lack_notes { filed.at_ms() } else { last_ms };
            match is_trashed {
                Some(is_trashed) => self.file(key, is_trashed, since(known_ms)),
                None => self.awaited.extend(was_trashed.then_some((key, known_ms))),
            }
        }
    }

    fn note_unknown(&mut self, key: DocKey, moment: Moment) {
        self.close_stamp(key);
        self.record(key, Record::Stamp(Stamp { change: None, count: Some(0), moment }));
    }

    /// For a document that is older than all that is known of it.
    fn doubt_the_trash(&mut self, key: DocKey, is_trashed: bool, until_ms: u64) {
        if self.progress(key).filings.is_empty() {
            self.record(key, Record::Filed(Moment::default().spanning(0, until_ms), is_trashed));
        }
    }

    fn file(&mut self, key: DocKey, is_trashed: bool, moment: Moment) {
        if is_trashed != self.progress(key).filings.last().is_some_and(|(_, was_trashed)| *was_trashed) {
            self.record(key, Record::Filed(moment, is_trashed));
        }
    }

    /// What [`Progress::was_trashed`] says, if that is the same whenever the clock has shown this time.
    pub fn was_trashed(&self, doc: &str, wall_ms: u64) -> Option<bool> {
        let progress = self.documents.get(&key_of(doc)).filter(|it| !it.filings.is_empty())?;
        let answers = self.intake.timeline.meanings(wall_ms).into_iter().map(|time| progress.was_trashed(time));
        answers.reduce(|one, other| one.filter(|_| one == other))?
    }

    /// The last time at which a trashed document is known to have been out of the trash.
    pub fn trashed_at(&self, doc: &str) -> Option<u64> {
        let (moment, is_trashed) = *self.documents.get(&key_of(doc))?.filings.last()?;
        Some(on_the_clock(moment.earliest_ms())).filter(|&at_ms| is_trashed && at_ms > 0)
    }

    fn stamp(&mut self, now_ms: u64, key: DocKey, arrival: Arrival) {
        let times = self.times(now_ms);
        let moment = self.progress(key).next_moment(times);
        if let Some(stamp) = self.typing.entry(key).or_default().stamp(arrival, moment, self.open_stamps.get_mut(&key))
        {
            self.close_stamp(key);
            self.progress(key).last_serial = moment.serial;
            self.open_stamps.insert(key, stamp);
        }
    }

    fn close_stamp(&mut self, key: DocKey) {
        if let Some(stamp) = self.open_stamps.remove(&key) {
            self.record(key, Record::Stamp(stamp));
            self.limit_stamps();
        }
    }

    fn close_stamps(&mut self) {
        Vec::from_iter(self.open_stamps.keys().copied()).into_iter().for_each(|key| self.close_stamp(key));
    }

    fn limit_stamps(&mut self) {
        if let Some(room) = self.room_for_stamps.checked_sub(1) {
            self.room_for_stamps = room;
            return;
        }
        self.room_for_stamps = MOST_STAMPS / 4;
        let mut counts = Vec::from_iter(self.documents.iter().map(|(&key, it)| (it.stamps.len(), key)));
        counts.sort_unstable();
        let mut total = 0;
        for (count, key) in counts {
            total += count;
            if total > MOST_STAMPS {
                let stamps = std::mem::take(&mut self.progress(key).stamps);
                if let Some(last) = stamps.last().filter(|_| self.is_blocked()) {
                    self.note_loss(last.moment.at_ms());
                }
                self.record(key, Record::Spilled(stamps));
            }
        }
    }

    fn erase_if(&mut self, key: DocKey, is_due: impl Fn(&Progress) -> bool) {
        if self.documents.get(&key).is_some_and(|it| (it.end.is_some() || it.has_begun) && is_due(it)) {
            self.erase(key);
        }
    }

    fn erase(&mut self, key: DocKey) {
        self.record(key, Record::Erased(0, Index(0)));
        self.owes_erasure = true;
    }

    /// Forgets what has been withheld for long enough, and keeps the chapters since.
    fn expire_withheld(&mut self) {
        // One whose time is zero stands for an erasure that damage may have left unfinished.
        let is_over = |progress: &Progress, it: &Withheld| {
            it.at_ms == 0 || progress.age_of(it).is_some_and(|then| self.age >= then + WITHHELD_SECONDS)
        };
        let count = |progress: &Progress| progress.withheld.iter().take_while(|it| is_over(progress, it)).count();
        let counts = self.documents.iter().map(|(&key, it)| (key, count(it)));
        for (key, count) in Vec::from_iter(counts.filter(|(_, count)| *count > 0)) {
            let Ok(mut shelf) = self.shelves.open(key, self.intake.batch) else { continue };
            let (over, later) = self.documents[&key].withheld.split_at(count);
            // They become one record, which is encoded beside itself.
            let bytes = self.read_back_with(&mut shelf, key, |it| {
                back_to_an_erasure(it, later).map(|it| it.bytes() as u64).sum::<u64>()
            });
            if !self.headroom.admits(Work::Tidying, 3 * bytes, 3 * bytes, (self.clock)()) {
                self.next_expiry_ms = self.intake.timeline.latest() + EXPIRY_PAUSE_MS;
                continue;
            }
            let kept =
                self.read_back_with(&mut shelf, key, |records| Vec::from_iter(back_to_an_erasure(records, later)));
            self.record(key, Record::Expired(over[count - 1].at_ms, kept.into_iter().rev().collect()));
            self.owes_erasure = true;
            if self.intake.unwritten_bytes() > MOST_UNWRITTEN_BYTES {
                return;
            }
        }
    }

    /// Hands `read` the document's records, newest first.
    fn read_back<T>(&self, key: DocKey, read: impl FnOnce(&mut dyn Iterator<Item = Record>) -> T) -> T {
        self.read_back_with(&mut self.shelves.open(key, self.intake.batch).unwrap_or(None), key, read)
    }

    fn read_back_with<T>(
        &self,
        shelf: &mut Option<Shelf>,
        key: DocKey,
        read: impl FnOnce(&mut dyn Iterator<Item = Record>) -> T,
    ) -> T {
        read(&mut self.intake.records(key).newest_first().chain(shelf.iter_mut().flat_map(Shelf::records)))
    }

    fn all_stamps(&self, key: DocKey) -> Vec<Stamp> {
        let mut rows = vec![self.documents[&key].stamps.clone()];
        if self.documents[&key].has_spilled {
            let spilled = |record| if let Record::Spilled(stamps) = record { Some(stamps) } else { None };
            // A crash can leave the first chapters of a telling, which have used up no stamp.
            let may_be_left = |it: &Record| matches!(it, Record::Opening(_) | Record::Text(..) | Record::Missed(_));
            self.read_back(key, |records| rows.extend(records.filter(|it| !may_be_left(it)).map_while(spilled)));
        }
        rows.into_iter().rev().flatten().collect()
    }

    /// Changes with neither a stamp nor a chapter may mean that damage has taken the document's progress from the intake.
    fn recover_progress(&mut self, key: DocKey, shown: &Shown) {
        let (progress, first) = (self.progress(key), shown.copy.outline(0).next().map(|(id, _)| id));
        let is_stamped = first.is_none() || progress.has_spilled || progress.stamps.iter().any(|it| it.change == first);
        if progress.end.is_none() && (!is_stamped || progress.has_begun) {
            self.recover_progress_from(self.shelves.open(key, self.intake.batch).unwrap_or(None), key);
        }
    }

    fn recover_progress_from(&mut self, mut shelf: Option<Shelf>, key: DocKey) {
        let ends = |it: &Record| matches!(it, Record::Chapter(..) | Record::Erased(..));
        if let Some(newest @ Record::Chapter(..)) =
            self.read_back_with(&mut shelf, key, |mut records| (&mut records).find(ends))
        {
            let before = self.progress(key).clone();
            let mut progress = before.clone();
            let begun = Found { at_ms: before.told_ms, since_ms: 0, serial: before.recorded.serial, told: before.told };
            let found = before.has_begun.then_some(begun).into_iter().chain(before.found).collect();
            progress.apply(&newest);
            Progress { stamps: before.stamps, found, ..progress }.records().for_each(|it| self.record(key, it));
        }
    }

    /// Adds to the document's chain what it lacks of this. Returns a player at the present text, and an empty chapter that has that.
    fn take_shown(&mut self, now_ms: u64, shown: Shown) -> (Player, Chapter) {
        let (key, times) = (key_of(&shown.doc), self.times(now_ms));
        self.close_stamp(key);
        self.recover_progress(key, &shown);
        let (due, may_predate_orders, is_replaced) =
            (shown.erasure.due.clone(), shown.may_predate_orders, shown.next.is_some());
        let has_all = |these: &[u64], those: &[u64]| those.iter().all(|it| these.contains(it));
        let mut obeyed = self.progress(key).erasures.clone();
        if !has_all(&obeyed, &due) {
            obeyed = self.read_back(key, |records| chapters(records, &[]).next()).map_or(obeyed, |it| it.erasures);
        }
        let (erases, stamps, progress) = (!has_all(&obeyed, &due), self.all_stamps(key), self.progress(key).clone());
        let may_be_erased = may_predate_orders && obeyed.iter().any(|it| *it != 0 && !due.contains(it));
        let (authors, bytes) = (shown.erasure.revocable_authors(&obeyed).filter(|_| erases), self.piece_bytes);
        let (mut end, mut has_openings) = (progress.end, false);
        let mut open = |chapter: Chapter, player: &Player, follows_a_gap: bool| {
            has_openings = true;
            if !(follows_a_gap && may_be_erased || self.is_blocked()) {
                let wants_text = self.progress(key).wants_text(&chapter, end);
                end = Some(chapter.after);
                let chapter = Chapter { erasures: obeyed.clone(), ..chapter };
                self.record_chapter(key, chapter, wants_text.then_some(player), Record::Opening);
            }
        };
        let withheld = authors.map(|authors| {
            let openings = Openings { bytes, take: &mut open };
            let Dated { mut chapter, told, player, .. } =
                date(&progress, &stamps, shown.clone(), Extent::Erased, times, openings);
            chapter.text = Some(player.text());
            (authors, chapter, told)
        });
        // Nothing may be written between an erasure and the chapter that follows it.
        let (extent, bytes) = if erases { (Extent::AfterTheErased, usize::MAX) } else { (Extent::All, bytes) };
        let Dated { mut chapter, told, player, follows_a_gap, missed_ms } =
            date(&progress, &stamps, shown, extent, times, Openings { bytes, take: &mut open });
        let is_news = follows_a_gap
            || is_replaced
            || has_openings
            || told.level > progress.told.level
            || progress.end.is_none()
            || chapter.moments.len() + stamps.len() > 0;
        let since_ms = chapter.moments.last().map_or(chapter.since_ms, |(moment, _)| moment.at_ms());
        let (earlier, after) = (chapter.latest(), chapter.after);
        if let Some((authors, mut erased, erased_told)) = withheld {
            // A reader comes to that text by the next chapter anyway.
            erased.text.take_if(|text| text.len() > self.piece_bytes && erased.after == chapter.before);
            (erased.erasures, chapter.erasures) = (obeyed.clone(), due);
            chapter.earlier = chapter.earlier.max(erased.latest());
            let withheld = Record::Withheld(Withheld { at_ms: now_ms, authors, erasures: obeyed });
            self.record_chapter(key, chapter, Some(&player), |chapter| {
                Record::Together(vec![Record::Chapter(erased, erased_told), withheld, Record::Chapter(chapter, told)])
            });
            self.unaged.push(key);
        } else if erases {
            chapter.erasures = due;
            let wants_text = Progress::default().wants_text(&chapter, None);
            self.owes_erasure = true;
            // Damage that took only the first would leave the order obeyed, and the secret in the files.
            self.record_chapter(key, chapter, wants_text.then_some(&player), |chapter| {
                Record::Together(vec![Record::Erased(0, Index(0)), Record::Chapter(chapter, told)])
            });
        } else if is_news && !(follows_a_gap && may_be_erased) && !self.is_blocked() {
            if let Some(at_ms) = missed_ms.filter(|_| follows_a_gap && progress.end.is_none() && obeyed.is_empty()) {
                self.record(key, Record::Missed(at_ms));
            }
            chapter.erasures = obeyed;
            let wants_text = self.progress(key).wants_text(&chapter, end);
            self.record_chapter(key, chapter, wants_text.then_some(&player), |chapter| Record::Chapter(chapter, told));
        } else if is_news {
            self.has_lost |= self.is_blocked();
            self.note_unknown(key, Moment::at_serial(now_ms));
        }
        (player, Chapter { earlier, before: after, after, since_ms, told_ms: now_ms, ..Chapter::default() })
    }

    /// Records a chapter, with the `text` at its end if that is to be kept.
    fn record_chapter(
        &mut self,
        key: DocKey,
        mut chapter: Chapter,
        text: Option<&Player>,
        wrap: impl FnOnce(Chapter) -> Record,
    ) {
        let (long, erasures) = (text.filter(|it| it.bytes() > self.piece_bytes as u64), chapter.erasures.clone());
        chapter.text = text.filter(|_| long.is_none()).map(Player::text);
        self.record(key, wrap(chapter));
        self.write_if_much_waits();
        for slice in long.into_iter().flat_map(Player::slices) {
            if !self.is_blocked() {
                self.record(key, Record::Text(erasures.clone(), slice));
                self.write_if_much_waits();
            }
        }
    }

    /// Whether what waits in memory may be written. A chapter cannot be made again, so it may use room that a shelving may not.
    /// It leaves what an erasure needs, and keeps to the intake's share of the cap, unless the thread is about to end.
    fn may_append(&self, is_last: bool) -> bool {
        let (folder, unwritten, all) =
            (&self.shelves.folder, self.intake.unwritten_bytes() as u64, self.intake.new_bytes);
        let leaves = |bytes| folder.free_bytes().is_some_and(|free| free >= bytes + unwritten);
        folder.has_room(unwritten)
            || leaves(LAST_KEPT_FREE_BYTES) && (is_last || all <= self.most_intake_bytes() && leaves(2 * all + 1))
    }

    /// It neither shelves nor erases, so it may come in the middle of a note.
    fn write_if_much_waits(&mut self) {
        if self.retry.is_none() && self.intake.unwritten_bytes() > WRITE_BYTES {
            let written =
                if self.may_append(false) { self.intake.write() } else { Err(io::ErrorKind::StorageFull.into()) };
            self.note_outcome(written);
        }
    }

    /// What it lists is recorded and synced first, so an id names the same text for ever.
    pub fn read(&mut self, now_ms: u64, Recent { shown, revision }: Recent) -> Past {
        let (key, waiting) = (key_of(&shown.doc), shown.erasure.waiting.clone());
        let (player, newest) = self.take_shown(now_ms, shown);
        self.next_sync = self.next_sync.map(|_| (self.clock)());
        let progress = self.progress(key);
        let (seen, is_being_erased) =
            (progress.seen.map(VersionId), waiting.iter().any(|it| !progress.erasures.contains(it)));
        let (records, shelf) = match is_being_erased {
            true => (Records::default(), None),
            false => (self.intake.records(key), self.shelves.open_to_read(key, self.intake.batch)),
        };
        let (timeline, withheld) = (self.intake.timeline.clone(), self.progress(key).withheld.clone());
        Past {
            text: player.text(),
            revision,
            seen,
            is_being_erased,
            newest,
            records,
            shelf,
            timeline,
            withheld,
            admitted: Vec::new(),
            typists: Default::default(),
        }
    }

    pub fn look(&mut self, now_ms: u64, doc: &str) -> Option<VersionId> {
        let (key, times) = (key_of(doc), self.times(now_ms));
        self.close_stamp(key);
        let progress = self.progress(key);
        let (before, now) = (progress.seen, progress.next_moment(times).serial);
        self.record(key, Record::Seen(now));
        self.next_sync = Some((self.clock)());
        before.map(VersionId)
    }

    /// When to call [`Recorder::write`], if no note comes before.
    pub fn deadline(&self) -> Option<Instant> {
        let owed = [self.next_sync, self.owes_erasure.then_some(self.next_erasure), self.shelving_at()];
        self.retry.or(owed.into_iter().flatten().min())
    }

    fn most_intake_bytes(&self) -> u64 {
        (MOST_BATCHES * self.batch_bytes).min(self.cap_bytes / 8)
    }

    /// None until the intake has a batch.
    fn shelving_at(&self) -> Option<Instant> {
        (self.intake.new_bytes > self.batch_bytes).then_some(self.calm_at)
    }

    /// Writes what has come. It leaves nothing for later if this `is_last`.
    pub fn write(&mut self, is_last: bool) {
        self.close_stamps();
        if self.intake.timeline.latest() >= self.next_expiry_ms {
            self.next_expiry_ms = self.intake.timeline.latest() + PAUSE.as_millis() as u64;
            self.expire_withheld();
            self.shelves.forget_indexes();
        }
        if is_last && self.intake.complete_ms < self.intake.timeline.latest() {
            // The next start must know how far the clock had got.
            (self.intake.complete_ms, self.owes_head) = (self.intake.timeline.latest(), false);
            self.intake.push_head();
        }
        if self.retry.is_some_and(|retry| (self.clock)() < retry) && !is_last {
            return;
        }
        let written = self.try_to_write(is_last);
        self.note_outcome(written);
    }

    fn note_outcome(&mut self, written: io::Result<()>) {
        match (written, self.retry.take()) {
            (Err(error), was_failing) => {
                if was_failing.is_none() {
                    tracing::warn!(%error, "the history cannot be written for now; edits are saved all the same");
                }
                self.retry = Some((self.clock)() + PAUSE);
            }
            (Ok(()), Some(_)) => tracing::info!("the history is being written again"),
            (Ok(()), None) => {}
        }
    }

    fn try_to_write(&mut self, is_last: bool) -> io::Result<()> {
        let (now, most_bytes) = ((self.clock)(), self.most_intake_bytes());
        // An erasure may use the reserve, since it frees more than it takes.
        let fits = || self.shelves.folder.free_bytes().is_none_or(|free| free > 2 * self.intake.new_bytes);
        let must_erase = self.owes_erasure && (now >= self.next_erasure || is_last);
        let unwritten = self.intake.unwritten_bytes() as u64;
        let may_write = if must_erase { fits() } else { unwritten == 0 || self.may_append(is_last) };
        if !may_write {
            return Err(io::ErrorKind::StorageFull.into());
        } else if unwritten > 0 {
            if std::mem::take(&mut self.owes_head) {
                self.intake.push_head();
            }
            self.intake.write()?;
        }
        let is_due =
            must_erase || self.intake.new_bytes > most_bytes || self.shelving_at().is_some_and(|due| now >= due);
        let may_shelve = is_due && (must_erase || self.shelves.folder.has_room(0)) && {
            let bytes = self.intake.memory_to_read();
            self.headroom.admits(Work::Tidying, bytes, bytes, now)
        };
        if is_due && !may_shelve {
            (self.calm_at, self.next_erasure) = (now + CALM, now + PAUSE);
        }
        if may_shelve {
            // After a power cut, the shelves must have nothing that the intake knows nothing of.
            self.intake.sync()?;
            self.shelves.take(&mut self.intake, |intake| intake.begin_anew(&self.documents))?;
            (self.owes_erasure, self.owes_trim) = (false, true);
            self.intake.sync()?;
            self.next_sync = None;
            // Emptying a large trash gives thousands of orders, a few at a time.
            let took = (self.clock)() - now;
            self.next_erasure = now + took + PAUSE.min(20 * took).max(4 * took);
        } else if self.next_sync.is_some_and(|due| now >= due) || is_last {
            self.intake.sync()?;
            self.next_sync = None;
        }
        if self.owes_trim {
            self.shelves.trim(self.cap_bytes - most_bytes - self.batch_bytes)?;
            self.owes_trim = false;
        }
        Ok(())
    }
}
