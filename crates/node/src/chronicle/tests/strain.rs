//! History under strain: long tellings, more copies than memory takes, gaps, and a clock that is wrong.

use super::super::record::{PIECE_BYTES, key_of};
use super::super::stash::Stash;
use super::super::{Shared, intake};
use super::*;
use driftline_protocol::chronicle::Need;
use std::sync::Arc;
use std::time::Duration;

const DAY: u64 = 86_400;

impl Desk {
    /// What each frame of its files takes once it is unpacked, and the records of all.
    fn frames(&self) -> (Vec<usize>, Vec<Record>) {
        let (mut sizes, mut all) = (Vec::new(), Vec::new());
        for path in self.files() {
            let file = fs::File::open(&path).unwrap();
            let visit = |key, _, contents: &[u8]| {
                let records: Vec<Record> = match path.ends_with("intake") {
                    _ if key != key_of("log") => return,
                    true => vec![intake::decode(contents).unwrap()],
                    false => postcard::from_bytes(&zstd::decode_all(&contents[8..]).unwrap()).unwrap(),
                };
                sizes.push(records.iter().map(Record::bytes).sum());
                all.extend(records);
            };
            scan(&file, file.metadata().unwrap().len(), visit).unwrap();
        }
        (sizes, all)
    }

    fn files_have(&self, word: &str) -> bool {
        intake::encode(&self.frames().1).windows(word.len()).any(|it| it == word.as_bytes())
    }

    fn rewrite(&mut self, bytes: usize) {
        let text = String::from_iter((0..bytes / 10).map(|_| format!("{:9}\n", self.rng.random_range(0..1000))));
        let id = Id { stream: PeerId(1).stream(1), counter: 10_000_000 * self.texts.len() as u64 };
        let edits =
            [self.view.delete(id, 0, self.text.len()).unwrap(), self.view.insert(id.plus(1), 0, &text).unwrap()];
        let change = Change { basis: self.base.1, edits: edits.into_iter().collect() };
        (self.now, self.text) = (self.now + 1000, text.clone());
        self.texts.push((self.now, text));
        self.recorder.take(self.now, Note::Arrived("log".into(), Arrival::of(&change)));
        self.journal.push(change);
    }

    fn text_before(&mut self, time: u64) -> String {
        self.past().compare(Point::Before(time), Point::Now).unwrap().old_text()
    }

    fn unknown_versions(&mut self) -> usize {
        self.past().versions().filter(|it| it.authors == [None]).count()
    }
}

#[test]
fn a_table_that_is_written_anew_is_recorded_shelved_and_read_a_few_megabytes_at_a_time() {
    // The second is as builds up to folder format 12 wrote it.
    for (piece_bytes, most_bytes) in [(PIECE_BYTES, 3 * PIECE_BYTES), (usize::MAX, usize::MAX)] {
        let mut desk = Desk::new(20, "Table\n", 64 << 20);
        desk.recorder.piece_bytes = piece_bytes;
        for rewrites in [25, 5] {
            (0..rewrites).for_each(|_| desk.rewrite(200_000));
            desk.compact(rewrites);
        }
        desk.restart();
        let sizes = desk.frames().0;
        assert!(desk.files().len() == 2 && sizes.iter().sum::<usize>() > 11 << 20, "the first has been shelved");
        assert!(sizes.iter().all(|&bytes| bytes <= most_bytes), "{sizes:?}");
        assert_eq!(desk.past().versions().count(), 31);
        for (at, text) in [0, 1, 3, 4, 24, 28].map(|it| desk.texts[it].clone()) {
            assert!(desk.text_before(at + 1) == text);
        }
    }
}

#[test]
fn a_long_text_is_kept_in_slices_and_leads_a_reader_past_a_gap() {
    let mut desk = Desk::new(21, "Table\n", 1 << 30);
    desk.rewrite(3_000_000);
    desk.compact(1);
    desk.edit(2, 0, 10, "");
    desk.compact_untold(1);
    desk.edit(2, 0, 10, "");
    desk.compact(1);
    let slices =
        desk.frames().1.into_iter().filter_map(|it| if let Record::Text(_, it) = it { Some(it) } else { None });
    assert_eq!(slices.map(|it| it.len()).max(), Some(256 << 10));
    let (at, text) = desk.texts[1].clone();
    let version = Point::At(desk.past().versions().find(|it| it.at_ms == at).unwrap().id);
    assert!(desk.past().compare(version, version).unwrap().old_text() == text);
    assert_eq!(desk.text_before(at), "Table\n");
}

#[test]
fn a_telling_that_is_cut_into_chapters_reads_the_same_wherever_a_crash_ends_it() {
    for seed in 0..40 {
        let mut desk =
            Desk::new(seed, ["", "Day 1. Calm.\n"][seed as usize % 2], [32 << 10, 1 << 30][seed as usize / 20]);
        for _ in 0..3 {
            desk.recorder.piece_bytes = 100;
            desk.work(1);
            (0..8).for_each(|_| desk.edit_at_random());
            desk.recorder.write(false);
            let path = desk.home.path().join("history/intake");
            let (before, files) = (fs::read(&path).unwrap(), desk.files().len());
            desk.recorder.take(desk.now, Note::Shown(desk.shown().into()));
            desk.recorder.write(false);
            let after = fs::read(&path).unwrap();
            if after.starts_with(&before) && desk.files().len() == files {
                let mut ends = Vec::new();
                scan(&fs::File::open(&path).unwrap(), after.len() as u64, |_, it, _| ends.push(it.offset as usize))
                    .unwrap();
                ends.retain(|&end| end >= before.len());
                assert!(ends.len() > 3, "it has several chapters");
                fs::write(&path, &after[..ends[desk.rng.random_range(0..ends.len())]]).unwrap();
            }
            desk.kill();
        }
        desk.assert_has_every_text();
        assert_eq!(desk.unknown_versions(), 0, "seed {seed}");
    }
}

/// A wipe of a megabyte, whose pieces `chronicle` has been given to keep.
fn tell_a_wipe(chronicle: &mut Chronicle, doc: &str) -> Shown {
    let (mut base, id) = (Document::new(), Id { stream: PeerId(1).stream(1), counter: 0 });
    base.insert(id, 0, &"ice ".repeat(1 << 18)).unwrap();
    let wipe = base.clone().delete(id.plus(1 << 20), 0, 1 << 20).unwrap();
    let mut copy = Recording::of(&base, &[Change { basis: Index(0), edits: [wipe].into() }], Index(0));
    copy.start = chronicle.stash(base.snapshot_fast(), Need::Versions);
    copy.is_incomplete = copy.start.is_none();
    let (doc, reach, erasure) = (doc.into(), Index(1), Erasure::default());
    let shown = Shown { doc, copy, next: None, reach, erasure, may_predate_orders: false };
    chronicle.take(Note::Shown(shown.clone().into()));
    let copy = Recording::of(&Document::new(), &[], Index(1));
    Shown { copy, ..shown }
}

#[test]
fn copies_that_come_faster_than_they_are_played_wait_on_disk_and_none_is_dropped() {
    let home = tempfile::tempdir().unwrap();
    let stash = Stash::new(home.path().into());
    let mut chronicle = Chronicle(Arc::new(Shared { stash: stash.clone(), ..Shared::default() }));
    let wiped = Vec::from_iter((0..48).map(|doc| tell_a_wipe(&mut chronicle, &doc.to_string())));
    assert!(stash.backlog().bytes > 48 << 20 && stash.backlog().holds_up_compaction(Default::default()));
    assert!(stash.in_memory_bytes() <= 8 << 20);

    let answers =
        Vec::from_iter(wiped.into_iter().map(|shown| chronicle.read(Recent { shown, revision: Revision(0) })));
    chronicle.queue().is_closed = true;
    chronicle.work(chronicle.open(OnDisk(home.path().join("history")), 1 << 30).unwrap());
    for mut answer in answers {
        assert_eq!(answer.0.try_recv().unwrap().versions().next().unwrap().deleted, 1 << 20);
    }
    assert_eq!((stash.backlog().bytes, chronicle.trouble()), (0, None));
}

#[test]
fn a_copy_that_neither_memory_nor_the_disk_takes_is_warned_of() {
    let mut chronicle = Chronicle::default();
    (0..16).for_each(|doc| _ = tell_a_wipe(&mut chronicle, &doc.to_string()));
    assert_eq!(chronicle.trouble(), None);
    (16..40).for_each(|doc| _ = tell_a_wipe(&mut chronicle, &doc.to_string()));
    assert!(chronicle.0.stash.in_memory_bytes() < 34 << 20);
    assert!(chronicle.trouble().is_some_and(|it| it.contains("lacks some versions")));
}

#[test]
fn a_full_disk_costs_only_the_copies_that_come_while_it_is_full_and_says_so() {
    let (mut desk, drive) = (Desk::new(24, "Table\n", 1 << 30), super::super::oracle::drive::Drive::default());
    let (started, now) = (Reading { wall_ms: desk.now, uptime_ms: 0 }, Instant::now());
    desk.recorder = Recorder::open(Rc::new(drive.clone()), Box::new(move || now), 1 << 30, started).unwrap();
    drive.state().free_bytes = Some(0);
    for (bytes, is_lost) in [(5_000_000, false), (100, true)] {
        desk.rewrite(bytes);
        desk.compact(1);
        assert_eq!((desk.recorder.is_failing(), desk.recorder.take_loss()), (true, is_lost));
    }
    drive.state().free_bytes = None;
    desk.edit(2, 0, 10, "");
    desk.compact(1);
    assert_eq!((desk.recorder.is_failing(), desk.recorder.take_loss()), (false, false));
    assert_eq!(desk.past().versions().next().unwrap().authors, [Some(PeerId(2))]);
}

#[test]
fn a_clean_stop_on_a_tight_disk_writes_what_has_waited() {
    let (mut desk, drive) = (Desk::new(25, "Day 1.\n", 1 << 30), super::super::oracle::drive::Drive::default());
    let started = Reading { wall_ms: desk.now, uptime_ms: 0 };
    let open = || Recorder::open(Rc::new(drive.clone()), Box::new(Instant::now), 1 << 30, started).unwrap();
    (desk.recorder, drive.state().free_bytes) = (open(), Some(19 << 20));
    desk.edit(1, 0, 7, "");
    desk.compact(1);
    assert!(desk.recorder.is_failing());
    drive.state().free_bytes = Some(30 << 20);
    desk.recorder.write(true);
    desk.recorder = open();
    assert_eq!(desk.past().versions().map(|it| it.deleted).sum::<u64>(), 7);
}

/// Attachments leave just 64 MiB, so a laptop may stay below that for months.
#[test]
fn a_kill_on_a_tight_disk_costs_no_version() {
    for (free_mib, typed) in [(63, 5_000_000), (30, 5_000_000), (21, 100)] {
        let (mut desk, drive) = (Desk::new(26, "Day 1.\n", 1 << 30), super::super::oracle::drive::Drive::default());
        let started = Reading { wall_ms: desk.now, uptime_ms: 0 };
        let open = || Recorder::open(Rc::new(drive.clone()), Box::new(Instant::now), 1 << 30, started).unwrap();
        (desk.recorder, drive.state().free_bytes) = (open(), Some(free_mib << 20));
        desk.edit(1, 0, 0, &"x".repeat(typed));
        desk.compact(1);
        desk.edit(2, typed, 7, "");
        desk.compact(1);
        desk.recorder = open();
        assert_eq!(desk.past().versions().map(|it| it.deleted).sum::<u64>(), 7, "{free_mib}");
    }
}

#[test]
fn history_leaves_a_tight_disk_the_room_that_an_erasure_needs() {
    let (mut desk, drive) = (Desk::new(27, "Day 1.\n", 1 << 30), super::super::oracle::drive::Drive::default());
    let started = Reading { wall_ms: desk.now, uptime_ms: 0 };
    desk.recorder = Recorder::open(Rc::new(drive.clone()), Box::new(Instant::now), 1 << 30, started).unwrap();
    let written = || drive.state().bytes("").len() as u64;
    while !desk.recorder.is_failing() {
        let free = (40 << 20) - written();
        drive.state().free_bytes = Some(free);
        desk.rewrite(1_000_000);
        desk.compact(1);
    }
    assert!((8 << 20..=(40 << 20) / 3).contains(&written()), "{}", written());
    let before = written();
    desk.recorder.write(true);
    assert!(written() > before, "a clean stop writes what has waited");
}

#[test]
fn a_passage_that_came_and_went_in_a_gap_leaves_a_version_by_unknown() {
    for has_a_chapter in [false, true] {
        let mut desk = Desk::new(22, "Do open valve 3.", 1 << 30);
        if has_a_chapter {
            desk.edit(1, 0, 0, "Note: ");
            desk.compact(1);
            desk.base.1.0 += 1;
        }
        desk.edit(1, 3, 0, "not ");
        desk.edit(1, 3, 4, "");
        desk.recorder.note_loss(desk.now);
        desk.compact_untold(2);
        assert_eq!(desk.unknown_versions(), 1, "{has_a_chapter}");
        desk.check();
    }
}

#[test]
fn withheld_versions_go_after_a_week_of_the_fleets_age_whatever_the_clock_says() {
    let mut desk = Desk::new(23, "hunter2 Day 1.\n", 1 << 30);
    let pass = |desk: &mut Desk, clock_days: u64, age_days: u64| {
        desk.now += clock_days * DAY * 1000 + MINUTE;
        desk.now = desk.recorder.time_of(Reading { wall_ms: desk.now, uptime_ms: 0 });
        desk.recorder.take(desk.now, Note::Aged(Duration::from_secs(age_days * DAY)));
        desk.recorder.write(true);
    };
    pass(&mut desk, 0, 70);
    desk.edit(1, 0, 8, "");
    desk.compact(1);
    desk.erasure = Erasure { due: vec![7], level: desk.base.1, revocable: vec![(7, PeerId(1))], ..Erasure::default() };
    desk.past();
    desk.edit(2, 7, 0, "Day 2.\n");
    desk.compact(1);
    desk.restart();
    // The order came from a shipmate, and the ledger only a month later.
    for (clock_days, age_days) in [(30, 100), (30, 100), (0, 106)] {
        pass(&mut desk, clock_days, age_days);
        assert!(desk.files_have("hunter2"));
        desk.restart();
    }
    pass(&mut desk, 0, 107);
    assert!(!desk.files_have("hunter2"));
    assert_eq!(desk.check().len(), 2);
}
