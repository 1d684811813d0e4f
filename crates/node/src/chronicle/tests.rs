//! The recorder and its readers on real files, against a list of every text.

mod strain;

use super::frames::scan;
use super::intake::Intake;
use super::record::{Chapter, Record};
use super::recorder::{CALM, Recorder};
use super::timeline::Reading;
use super::{Chronicle, Kind, Obstacle, Past, Point, VersionId};
use crate::files::OnDisk;
use driftline_protocol::Recent;
use driftline_protocol::api::Revision;
use driftline_protocol::change::{Change, Index};
use driftline_protocol::chronicle::{Arrival, Erasure, Held, LARGE_DELETE, Note, Recording, Shown, Sink};
use driftline_protocol::identity::PeerId;
use driftline_text::{Document, Id, Splice};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Instant;

const MINUTE: u64 = 60_000;

fn open(home: &tempfile::TempDir, cap_bytes: u64, now: u64) -> Recorder {
    let now = Reading { wall_ms: now, uptime_ms: 0 };
    Recorder::open(Rc::new(OnDisk(home.path().join("history"))), Box::new(Instant::now), cap_bytes, now).unwrap()
}

pub fn spliced(text: &str, Splice { position, deleted, inserted }: &Splice) -> String {
    let chars = Vec::from_iter(text.chars());
    [String::from_iter(&chars[..*position]), inserted.to_string(), String::from_iter(&chars[position + deleted..])]
        .concat()
}

/// A peer with one document.
struct Desk {
    home: tempfile::TempDir,
    recorder: Recorder,
    cap_bytes: u64,
    rng: SmallRng,
    now: u64,
    base: (Document, Index),
    journal: Vec<Change>,
    view: Document,
    erasure: Erasure,
    text: String,
    /// Each with the time at which it came.
    texts: Vec<(u64, String)>,
}

impl Desk {
    fn new(seed: u64, text: &str, cap_bytes: u64) -> Desk {
        let (home, now) = (tempfile::tempdir().unwrap(), 1_800_000_000_000);
        let recorder = open(&home, cap_bytes, now);
        let (mut view, journal, erasure): (Document, _, _) = Default::default();
        if !text.is_empty() {
            view.insert(Id { stream: PeerId(9).stream(1), counter: 0 }, 0, text).unwrap();
        }
        let (base, texts, rng) = ((view.clone(), Index(1)), vec![(now, text.into())], SmallRng::seed_from_u64(seed));
        let mut desk =
            Desk { home, recorder, cap_bytes, rng, now, base, journal, view, erasure, text: text.into(), texts };
        desk.kill();
        desk
    }

    fn files(&self) -> Vec<PathBuf> {
        fs::read_dir(self.home.path().join("history")).unwrap().map(|file| file.unwrap().path()).collect()
    }

    fn edit(&mut self, author: u16, position: usize, deleted: usize, inserted: &str) {
        let (id, mut change) = (
            Id { stream: PeerId(author).stream(1), counter: 10_000 * self.texts.len() as u64 },
            Change { basis: self.base.1, edits: Default::default() },
        );
        change.edits.push(self.view.delete(id, position, deleted).unwrap());
        change.edits.extend((!inserted.is_empty()).then(|| self.view.insert(id.plus(1), position, inserted).unwrap()));
        let splice = Splice { position, deleted, inserted: inserted.into() };
        (self.now, self.text) = (self.now + 1000, spliced(&self.text, &splice));
        self.texts.push((self.now, self.text.clone()));
        self.recorder.take(self.now, Note::Arrived("log".into(), Arrival::of(&change)));
        self.journal.push(change);
    }

    fn edit_at_random(&mut self) {
        let len = self.text.chars().count();
        let position = self.rng.random_range(0..=len);
        let most = if self.rng.random_ratio(1, 30) { len - position } else { (len - position).min(6) };
        let (deleted, author) = (self.rng.random_range(0..=most), self.rng.random_range(0..3));
        let word = ["is ", "Øst ", "🐧", "\n", "fog and "][self.rng.random_range(0..5)];
        let inserted = format!("{word}{:x} ", self.rng.random::<u32>());
        self.now += self.rng.random_range(0..2 * MINUTE);
        self.edit(author, position, deleted, &inserted);
    }

    fn shown(&self) -> Shown {
        let copy = Recording::of(&self.base.0, &self.journal, self.base.1);
        let (reach, erasure) = (Index(self.base.1.0 + 1), self.erasure.clone());
        Shown { doc: "log".into(), copy, next: None, reach, erasure, may_predate_orders: false }
    }

    fn compact_untold(&mut self, changes: usize) {
        self.journal.drain(..changes).flat_map(|it| it.edits).for_each(|edit| _ = self.base.0.apply(&edit));
        self.base.1.0 += 1;
    }

    fn compact(&mut self, changes: usize) {
        self.recorder.take(self.now, Note::Shown(self.shown().into()));
        self.compact_untold(changes);
        self.recorder.write(false);
    }

    fn work(&mut self, rounds: usize) {
        for _ in 0..rounds {
            (0..5).for_each(|_| self.edit_at_random());
            let changes = self.rng.random_range(1..=self.journal.len());
            self.compact(changes);
        }
    }

    fn restart(&mut self) {
        self.recorder.write(false);
        self.kill();
    }

    fn kill(&mut self) {
        self.recorder = open(&self.home, self.cap_bytes, self.now);
        let tips = self.journal.iter().map(|it| it.span().start).collect();
        let docs = vec![Held { doc: "log".into(), level: self.base.1, tips, is_trashed: false }];
        self.recorder.take(self.now, Note::Opened { docs, may_be_old: false });
    }

    fn past(&mut self) -> Past {
        self.recorder.read(self.now, Recent { shown: self.shown(), revision: Revision(0) })
    }

    /// Each version that is listed has a text that the document had, and its patches lead back to that. Returns their times.
    #[track_caller]
    fn check(&mut self) -> Vec<u64> {
        let mut past = self.past();
        let versions = Vec::from_iter(past.versions());
        assert!(versions.is_sorted_by(|later, earlier| later.id > earlier.id));
        for version in &versions {
            let difference = past.compare(Point::At(version.id), Point::Now).expect("it is listed");
            let (_, expected) = self.texts.iter().rfind(|(at, _)| *at <= version.at_ms).unwrap();
            let is_exact = !version.authors.is_empty() && !version.authors.contains(&None);
            let text = difference.old_text();
            assert!(text == *expected || !is_exact && self.texts.iter().any(|it| it.1 == text), "{version:?}");
            for most in [1, 3, 1000] {
                let patches = difference.back(most);
                assert!(patches.len() <= most);
                assert_eq!(patches.iter().fold(self.text.clone(), |text, it| spliced(&text, it)), text);
            }
        }
        versions.iter().map(|version| version.at_ms).collect()
    }

    #[track_caller]
    fn assert_has_every_text(&mut self) {
        self.check();
        let mut past = self.past();
        for (at, text) in &self.texts {
            let difference = past.compare(Point::Before(at + 1), Point::Now).unwrap();
            assert_eq!((&difference.old_text(), difference.reaches), (text, true));
        }
    }
}

#[test]
fn every_text_can_be_read_again_after_restarts_and_undone_compactions() {
    for seed in 0..6 {
        let mut desk = Desk::new(seed, ["", "Day 1. Calm.\n"][seed as usize % 2], 1 << 30);
        for _ in 0..8 {
            desk.work(1);
            let (base, journal) = (desk.base.clone(), desk.journal.clone());
            if desk.rng.random() && !journal.is_empty() {
                desk.compact(journal.len());
                (desk.base, desk.journal) = (base, journal);
            }
            desk.restart();
            desk.work(1);
        }
        desk.assert_has_every_text();
    }
}

#[test]
fn shelving_loses_nothing() {
    let mut desk = Desk::new(1, "Day 1. Calm.\n", 32 << 10);
    desk.work(25);
    desk.restart();
    desk.work(5);
    assert_eq!(desk.files().len(), 2, "one shelf has been begun");
    desk.assert_has_every_text();
}

#[test]
fn at_the_cap_the_oldest_goes() {
    let mut desk = Desk::new(2, "", 8 << 10);
    desk.work(150);
    let times = desk.check();
    assert!(times.len() > 20 && times[0] == desk.now && *times.last().unwrap() > desk.texts[100].0);
    assert!(desk.files().iter().map(|file| file.metadata().unwrap().len()).sum::<u64>() <= 8 << 10);
    assert!(!desk.past().compare(Point::Before(desk.texts[1].0), Point::Now).unwrap().reaches);
}

#[test]
fn a_lost_chapter_costs_only_its_own_versions() {
    let mut desk = Desk::new(3, "Day 1. Calm.\n", 1 << 30);
    desk.work(20);
    desk.edit_at_random();
    desk.compact_untold(desk.journal.len());
    desk.work(3);
    let times = desk.check();
    assert_eq!(*times.last().unwrap(), desk.texts[0].0);
}

#[test]
fn damage_anywhere_never_gives_a_text_that_the_document_did_not_have() {
    for seed in 0..12 {
        let mut desk = Desk::new(seed, "Day 1. Calm.\n", 32 << 10);
        desk.work(20);
        desk.compact(desk.journal.len());
        for file in desk.files() {
            let mut bytes = fs::read(&file).unwrap();
            let at = desk.rng.random_range(0..bytes.len());
            if seed % 3 == 0 {
                bytes.truncate(at)
            } else {
                bytes[at] ^= 0x40
            }
            fs::write(file, bytes).unwrap();
        }
        desk.restart();
        let repaired = desk.now;
        desk.work(3);
        assert!(desk.check().iter().filter(|&&at| at > repaired).count() > 3, "seed {seed}");
    }
}

#[test]
fn an_erasure_leaves_nothing_in_any_file_and_happens_once() {
    let mut desk = Desk::new(4, "", 32 << 10);
    desk.work(25);
    desk.edit(1, 0, 0, "hunter2 ");
    desk.edit(1, 0, 8, "");
    desk.compact(desk.journal.len());
    let old = desk.past().versions().next().unwrap().id;
    desk.erasure = Erasure { due: vec![7], level: desk.base.1, ..Erasure::default() };
    assert_eq!((desk.check().len(), desk.past().compare(Point::At(old), Point::Now).is_err()), (1, true));
    desk.recorder.write(true);
    let mut frames = 0;
    for file in desk.files() {
        let mut unframed = file.metadata().unwrap().len();
        let file = fs::File::open(file).unwrap();
        scan(&file, unframed, |_, place, _| (frames, unframed) = (frames + 1, unframed - u64::from(place.len)))
            .unwrap();
        assert_eq!(unframed, 0);
    }
    assert_eq!(frames, 3, "the intake's head, the document's progress, and one on its shelf");
    let shelved = Vec::from_iter(desk.past().shelf.unwrap().records());
    assert!(matches!(&shelved[..], [Record::Chapter(it, _)] if it.moments.is_empty() && it.text.is_none()));
    desk.work(3);
    desk.restart();
    assert!(desk.check().len() > 3);
}

#[test]
fn a_deletion_is_put_back_among_later_work_and_only_once() {
    let mut desk = Desk::new(5, "Do not open valve 3.\n", 1 << 30);
    desk.edit(1, 3, 4, "");
    desk.compact(1);
    desk.edit(2, 0, 0, "Note: ");
    let origin = Point::At(desk.past().versions().last().unwrap().id);
    let difference = desk.past().compare(origin, Point::Now).unwrap();
    let deleters = difference.parts.iter().filter_map(|it| match it.kind {
        Kind::Deleted(deed) => Some((deed.author, it.text.as_str())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(deleters), [(Some(PeerId(1)), "not ")]);
    let [patch] = &difference.put_back(3..7, None).unwrap()[..] else { panic!("one patch") };
    desk.edit(0, patch.position, patch.deleted, &patch.inserted);
    assert_eq!(desk.text, "Note: Do not open valve 3.\n");
    assert_eq!(desk.past().compare(origin, Point::Now).unwrap().put_back(3..7, None).unwrap(), []);
    assert!(desk.past().compare(Point::At(VersionId(12345)), Point::Now).is_err());
}

#[test]
fn lines_that_a_restore_has_typed_anew_are_not_shown_or_sent_as_changes() {
    let text = String::from_iter((0..30).map(|step| format!("Step {step}: open valve {step}.\n")));
    let mut desk = Desk::new(8, &text, 1 << 30);
    desk.edit(1, 0, text.len(), "");
    desk.edit(2, 0, 0, &text.replace("valve 1.", "valve 9.").replace("valve 28.", "tap 28."));
    let origin = Point::At(desk.past().versions().last().unwrap().id);
    let patches = desk.past().compare(origin, Point::Now).unwrap().back(100);
    let lines = Vec::from_iter(patches.iter().map(|it| it.inserted.as_str()));
    assert_eq!(lines, ["Step 1: open valve 1.\n", "Step 28: open valve 28.\n"]);
    desk.check();
}

#[test]
fn a_number_that_is_put_back_takes_the_place_of_its_replacement() {
    let mut desk = Desk::new(9, "Set 45 psi, at 7 bar.\n", 1 << 30);
    desk.edit(1, 5, 1, "8");
    desk.edit(1, 15, 1, "12");
    let origin = Point::At(desk.past().versions().last().unwrap().id);
    let patches = desk.past().compare(origin, Point::Now).unwrap().put_back(0..22, Some("8\n12")).unwrap();
    assert_eq!(patches.iter().fold(desk.text.clone(), |text, it| spliced(&text, it)), desk.texts[0].1);
}

#[test]
fn a_line_that_is_put_back_is_not_run_into_a_later_one_that_looks_like_it() {
    let mut desk = Desk::new(10, "Log.\nwind 40 kn\n", 1 << 30);
    desk.edit(1, 5, 11, "");
    desk.edit(1, 5, 0, "wind 12 kn\n");
    let origin = Point::At(desk.past().versions().last().unwrap().id);
    let patches = desk.past().compare(origin, Point::Now).unwrap().put_back(5..16, None).unwrap();
    assert_eq!(spliced(&desk.text, &patches[0]), "Log.\nwind 40 kn\nwind 12 kn\n");
}

#[test]
fn a_clock_that_is_set_back_keeps_the_versions_in_order() {
    let mut desk = Desk::new(6, "", 1 << 30);
    desk.edit(1, 0, 0, "first ");
    desk.now -= 600 * MINUTE;
    desk.edit(2, 6, 0, "second");
    let mut past = desk.past();
    let ids = Vec::from_iter(past.versions().map(|it| Point::At(it.id)));
    assert_eq!(
        Vec::from_iter(ids.iter().map(|&id| past.compare(id, id).unwrap().old_text())),
        ["first second", "first "]
    );
}

#[test]
fn a_time_among_stamps_that_a_kill_has_taken_is_not_guessed_and_their_versions_stay() {
    let mut desk = Desk::new(7, "Day 1.\n", 1 << 30);
    desk.edit(1, 7, 0, "Day 2.\n");
    desk.restart();
    desk.edit(1, 14, 0, "Day 3.\n");
    desk.edit(1, 7, 14, "");
    desk.kill();
    let mut past = desk.past();
    assert!(past.compare(Point::Before(desk.now - 500), Point::Now).is_err());
    assert_eq!(past.compare(Point::Before(desk.now - 2500), Point::Now).unwrap().old_text(), "Day 1.\n");
    let before = Point::At(past.versions().nth(1).unwrap().id);
    assert_eq!(past.compare(before, before).unwrap().old_text(), "Day 1.\nDay 2.\nDay 3.\n");
}

#[test]
fn a_change_whose_stamp_a_kill_has_taken_came_after_all_that_was_written_of_any_document() {
    let mut desk = Desk::new(14, "Day 1.\n", 1 << 30);
    desk.now += 600 * MINUTE;
    let last_note = desk.now;
    desk.recorder.take(last_note, Note::Filed(vec![("other".into(), true)]));
    desk.recorder.write(false);
    desk.edit(1, 0, 7, "");
    desk.kill();
    let mut past = desk.past();
    assert_eq!(past.versions().next().unwrap().began_ms, last_note + 1);
    assert_eq!(past.compare(Point::Before(last_note + 1), Point::Now).unwrap().old_text(), "Day 1.\n");
}

/// If no change has come since the last, a compaction tells only that it raises the base's level.
#[test]
fn a_voyage_that_arrives_after_an_untold_compaction_and_before_a_kill_keeps_its_versions() {
    let mut desk = Desk::new(15, "", 1 << 30);
    desk.edit(1, 0, 0, "Day 1.\n");
    desk.compact(1);
    desk.recorder.take(desk.now, Note::Compacted("log".into(), desk.base.1, Index(desk.base.1.0 + 1)));
    desk.recorder.write(false);
    desk.edit(2, 7, 0, "At sea.\n");
    desk.edit(2, 7, 8, "");
    desk.base.1.0 += 1;
    desk.kill();
    let mut past = desk.past();
    let before = Point::At(past.versions().nth(1).unwrap().id);
    assert_eq!(past.compare(before, before).unwrap().old_text(), "Day 1.\nAt sea.\n");
}

#[test]
fn a_ships_version_reads_the_same_after_the_shores_edits_have_entered_its_base() {
    let [mut ship, mut shore] = [11, 12].map(|seed| Desk::new(seed, "45 psi", 1 << 30));
    ship.edit(1, 0, 2, "55");
    shore.edit(2, 0, 2, "48");
    let at_sea = ship.shown();
    (ship.base, ship.now) = ((shore.view, Index(5)), ship.now + MINUTE);
    ship.recorder.take(ship.now, Note::Shown(Shown { next: Some(ship.shown().copy), ..at_sea }.into()));
    let version = Point::At(ship.past().versions().nth(1).unwrap().id);
    assert_eq!(ship.past().compare(version, version).unwrap().old_text(), "55 psi");
}

#[test]
fn a_put_back_takes_out_only_the_text_that_was_named() {
    for (text, gone, typed, both) in [
        ("Set 45 psi.\n", "45", "450", "Set 45 450 psi.\n"),
        ("Set 45 psi.\n", "45", "45.5", "Set 45 45.5 psi.\n"),
        ("Set 45 psi.\n", "45", "48 or 50", "Set 45 48 or 50 psi.\n"),
        ("Ice is thin today\n", " today", ". Crack at flag 7.", "Ice is thin today. Crack at flag 7.\n"),
        ("Log\n09:00 Out", "09:00 Out", "10:00 Failed\n11:00 Fixed", "Log\n09:00 Out\n10:00 Failed\n11:00 Fixed"),
        ("A\nFuel is low\nB\n", "Fuel is low", "Order 40 drums", "A\nFuel is low\nOrder 40 drums\nB\n"),
    ] {
        for author in [1, 2] {
            let (mut desk, at) = (Desk::new(13, text, 1 << 30), text.find(gone).unwrap());
            desk.edit(1, at, gone.len(), "");
            desk.edit(author, at, 0, typed);
            let instead = typed.lines().next().unwrap();
            for unconfirmed in [None, Some(&instead[1..])] {
                assert_eq!(put_back(&mut desk, gone, unconfirmed), Err(Obstacle::Occupied(instead.into())));
            }
            let replaced = put_back(&mut desk, gone, Some(instead)).unwrap().remove(0);
            assert_eq!(spliced(&desk.text, &replaced), desk.text.replace(instead, gone));
            let beside = put_back(&mut desk, gone, Some("")).unwrap().remove(0);
            desk.edit(0, beside.position, beside.deleted, &beside.inserted);
            assert_eq!(desk.text, both);
            assert_eq!(put_back(&mut desk, gone, None), Ok(vec![]));
        }
    }
}

fn put_back(desk: &mut Desk, gone: &str, replacing: Option<&str>) -> Result<Vec<Splice>, Obstacle> {
    let (origin, at) = (Point::At(desk.past().versions().last().unwrap().id), desk.texts[0].1.find(gone).unwrap());
    desk.past().compare(origin, Point::Now).unwrap().put_back(at..at + gone.len(), replacing)
}

#[test]
fn a_word_is_put_back_beside_a_neighbour_that_has_changed() {
    for (neighbour, now, expected) in [
        ("40", "25", "Give max 25 mg daily.\n"),
        ("40 mg", "2 g", "Give max 2 g daily.\n"),
        ("Give ", "Take ", "Take max 40 mg daily.\n"),
        ("Give ", "", "max 40 mg daily.\n"),
        ("Give 40 ", "", "max mg daily.\n"),
    ] {
        for author in [1, 2] {
            let mut desk = Desk::new(14, "Give max 40 mg daily.\n", 1 << 30);
            desk.edit(1, 5, 4, "");
            desk.edit(author, desk.text.find(neighbour).unwrap(), neighbour.len(), now);
            let patch = put_back(&mut desk, "max ", None).unwrap().remove(0);
            desk.edit(0, patch.position, patch.deleted, &patch.inserted);
            assert_eq!(desk.text, expected);
            assert_eq!(put_back(&mut desk, "max ", None), Ok(vec![]));
        }
    }
}

#[test]
fn a_gap_is_noticed_though_both_its_ends_read_the_same() {
    let mut desk = Desk::new(16, "", 1 << 30);
    desk.edit(1, 0, 0, "Do open valve 3.");
    desk.compact(1);
    desk.edit(1, 3, 0, "not ");
    desk.edit(1, 3, 4, "");
    desk.compact_untold(2);
    desk.kill();
    assert!(desk.past().compare(Point::Before(desk.now - 500), Point::Now).is_err());
}

#[test]
fn versions_are_listed_once_though_damage_and_a_failed_open_come_together() {
    let mut desk = Desk::new(17, "", 32 << 10);
    desk.restart();
    while desk.files().len() < 2 {
        desk.edit_at_random();
        desk.past();
        desk.recorder.write(false);
    }
    let (shelves, intake): (Vec<_>, _) = desk.files().into_iter().partition(|it| !it.ends_with("intake"));
    fs::write(&intake[0], "").unwrap();
    desk.kill();
    let aside = desk.home.path().join("aside");
    fs::rename(&shelves[0], &aside).and_then(|()| fs::create_dir(&shelves[0])).unwrap();
    desk.past();
    fs::remove_dir(&shelves[0]).and_then(|()| fs::rename(&aside, &shelves[0])).unwrap();
    desk.assert_has_every_text();
}

#[test]
fn a_document_that_the_disk_has_lost_from_its_trash_is_not_taken_for_live_until_it_is_back() {
    let mut desk = Desk::new(18, "Obsolete.", 1 << 30);
    let [trashed, started, refilled] = [1, 2, 3].map(|minutes| desk.now + minutes * MINUTE);
    desk.recorder.take(trashed, Note::Filed(vec![("log".into(), true)]));
    desk.recorder.take(started, Note::Opened { docs: Vec::new(), may_be_old: false });
    desk.recorder.take(refilled, Note::Filed(vec![("log".into(), true)]));
    assert_eq!(desk.recorder.was_trashed("log", started + 1000), None);
    assert_eq!(desk.recorder.was_trashed("log", refilled + 1000), Some(true));
}

#[test]
fn only_a_large_delete_is_written_without_waiting_for_other_notes() {
    let (chronicle, change) = (Chronicle::default(), Id { stream: PeerId(1).stream(1), counter: 0 });
    for (deleted, is_urgent) in [(0, false), (2, false), (LARGE_DELETE, false), (LARGE_DELETE + 1, true)] {
        let arrival = Arrival { change, deleted, oldest_target: None, is_key: false, is_restore: false };
        chronicle.clone().take(Note::Arrived("log".into(), arrival));
        assert_eq!(chronicle.queue().is_urgent, is_urgent, "{deleted} characters");
    }
}

#[test]
fn a_cleanup_is_written_as_it_comes_and_shelved_once_it_is_over() {
    let (home, clock) = (tempfile::tempdir().unwrap(), Rc::new(Cell::new(Instant::now())));
    let (folder, its_clock) = (Rc::new(OnDisk(home.path().into())), clock.clone());
    let started = Reading { wall_ms: 1_800_000_000_000, uptime_ms: 0 };
    let mut recorder = Recorder::open(folder, Box::new(move || its_clock.get()), 1 << 30, started).unwrap();
    let mut copy = Document::new();
    // Too large to be packed.
    copy.insert(Id { stream: PeerId(1).stream(1), counter: 0 }, 0, &"ice ".repeat(1 << 17)).unwrap();
    let mut next = copy.clone();
    next.insert(Id { stream: PeerId(2).stream(1), counter: 0 }, 0, "thin ").unwrap();
    for doc in 0..40 {
        let shown = Shown {
            doc: doc.to_string().into(),
            copy: Recording::of(&copy, &[], Index(0)),
            next: Some(Recording::of(&next, &[], Index(0))),
            reach: Index(0),
            erasure: Erasure::default(),
            may_predate_orders: false,
        };
        let now_ms = recorder.time_of(started);
        recorder.take(now_ms, Note::Shown(shown.into()));
    }
    let intake_mib = || fs::metadata(home.path().join("intake")).map_or(0, |it| it.len() >> 20);
    assert!(intake_mib() >= 19, "the texts do not gather in memory");
    recorder.write(false);
    assert_eq!((intake_mib(), recorder.deadline()), (20, Some(clock.get() + CALM)));

    clock.set(clock.get() + CALM);
    recorder.write(false);
    assert_eq!((intake_mib(), recorder.deadline()), (0, None));
}

#[test]
fn the_intake_keeps_a_whole_text_in_under_half_its_bytes() {
    let home = tempfile::tempdir().unwrap();
    let open = || Intake::open(Rc::new(OnDisk(home.path().into())), 1_800_000_000_000, |_| Ok(()), |_, _| ()).unwrap();
    let text = String::from_iter((0..2000).map(|it| format!("wind {it} kn\n")));
    let mut intake = open();
    intake.push(7, &Record::Chapter(Chapter { text: Some(text.clone()), ..Chapter::default() }, Default::default()));
    intake.write().unwrap();
    assert!(fs::metadata(home.path().join("intake")).unwrap().len() < text.len() as u64 / 2);
    assert!(
        matches!(&Vec::from_iter(open().records(7).newest_first())[..], [Record::Chapter(it, _)] if it.text == Some(text))
    );
}
