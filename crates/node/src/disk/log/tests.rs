//! Every way in which a power cut can leave the pages that were being written, and then every harm to one file.

use super::*;
use crate::disk::bad_pages::BadPages;
use crate::disk::pages::Page;
use crate::disk::tests::drive::Fault;
use driftline_protocol::store::LogContents;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::fs;
use std::sync::{Arc, Mutex};

type Files = [Vec<Page>; 2];

const GARBAGE: Page = [0x5a; PAGE_BYTES];
/// With more pages in flight than this, the outcomes are drawn at random.
const MOST_PAGES_TRIED_IN_FULL: u32 = 4;

/// Without the zeros at the end.
fn files(log: &Path) -> Files {
    files_of(log).map(|path| {
        let mut pages = fs::read(path).unwrap().as_chunks().0.to_vec();
        while pages.pop_if(|page| *page == ZEROS).is_some() {}
        pages
    })
}

/// The files before the work, and at each of its syncs.
fn synced_during(log: &Path, work: impl FnOnce()) -> Vec<Files> {
    let (all, path) = (Arc::new(Mutex::new(vec![files(log)])), log.to_owned());
    let seen = all.clone();
    let _watch = Fault::before_each_sync(log, move || seen.lock().unwrap().push(files(&path)));
    work();
    std::mem::take(&mut all.lock().unwrap())
}

/// Each page that differs is left old, new or spoilt.
fn power_cuts(before: &Files, after: &Files, rng: &mut SmallRng) -> Vec<Files> {
    let len = before.iter().chain(after).map(Vec::len).max().unwrap();
    let [mut before, mut after] = [before.clone(), after.clone()];
    before.iter_mut().chain(&mut after).for_each(|file| file.resize(len, ZEROS));
    let places = (0..2).flat_map(|file| (0..len).map(move |at| (file, at)));
    let written = Vec::from_iter(places.filter(|&(file, at)| before[file][at] != after[file][at]));
    let is_drawn = written.len() as u32 > MOST_PAGES_TRIED_IN_FULL;
    Vec::from_iter((0..3u32.pow(MOST_PAGES_TRIED_IN_FULL.min(written.len() as u32))).map(|number| {
        let mut cut = before.clone();
        for (digit, &(file, at)) in (0..).zip(&written) {
            let outcome = if is_drawn { rng.random_range(0..6).min(2) } else { number / 3u32.pow(digit) % 3 };
            cut[file][at] = [GARBAGE, before[file][at], after[file][at]][outcome as usize];
        }
        cut
    }))
}

/// One file is emptied, or one of its pages is zeroed, spoilt or as it was in `long_ago`.
fn harms(files: &Files, long_ago: &Files) -> Vec<Files> {
    let mut all = Vec::new();
    for file in 0..2 {
        let mut harm = |harm: &dyn Fn(&mut Vec<Page>)| {
            all.push(files.clone());
            harm(&mut all.last_mut().unwrap()[file]);
        };
        harm(&Vec::clear);
        for at in 0..files[file].len() {
            [&ZEROS, &GARBAGE].into_iter().chain(long_ago[file].get(at)).for_each(|page| harm(&|it| it[at] = *page));
        }
    }
    all
}

/// The tally is taken to have lost all its renames.
fn read(files: &Files) -> Reading {
    Reading::from_pages(files.clone(), |_| 0)
}

#[test]
fn a_power_cut_and_then_any_harm_to_one_file_loses_no_commit() {
    let seed = u64::from_le_bytes(crate::random());
    let (rng, folder) = (&mut SmallRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let (path, mut stamp) = (folder.path().join("log"), Stamp::default());
    Log::create(&path, 1, &[], stamp).unwrap();
    let (mut confirmed, mut past) = (LogContents { generation: Some(1), frames: Vec::new() }, vec![files(&path)]);
    for round in 2..80 {
        let found = Reading::of(&path, |_| 0, &BadPages::default()).unwrap();
        let (shown, mut log) = (found.contents(), None);
        let mut syncs = synced_during(&path, || log = Some(Log::open(&path, &found, stamp.next()).unwrap()));
        let (mut log, mut attempted) = (log.unwrap(), shown.clone());
        // Otherwise the power fails while the start mends the files.
        if rng.random_ratio(4, 5) {
            for harmed in harms(&files(&path), past.choose(rng).unwrap()) {
                assert!(read(&harmed).contents() == shown, "seed {seed}, round {round}");
            }
            confirmed = shown;
            syncs = if confirmed.frames.len() > 4 * BODY_BYTES {
                attempted = LogContents { generation: Some(round), frames: Vec::new() };
                synced_during(&path, || log.empty(round, [stamp.next(), stamp.next()]).unwrap())
            } else {
                let to_the_end = BODY_BYTES - confirmed.frames.len() % BODY_BYTES;
                let frame = vec![round as u8; *[1, 700, to_the_end, 5000, 9000].choose(rng).unwrap()];
                attempted.frames.extend(&frame);
                log.append(&frame);
                synced_during(&path, || log.commit(stamp.next()).unwrap())
            };
        }
        let mut next = files(&path);
        assert!(read(&next).contents() == attempted, "seed {seed}, round {round}");
        let cuts = Vec::from_iter(syncs.windows(2).flat_map(|pair| power_cuts(&pair[0], &pair[1], rng)));
        let is_spoilt_twice = |[first, second]: &Files| first.iter().zip(second).any(|it| it == (&GARBAGE, &GARBAGE));
        for cut in &cuts {
            let found = read(cut).contents();
            assert!(is_spoilt_twice(cut) || found == confirmed || found == attempted, "seed {seed}, round {round}");
            // What follows the confirmed frames may then be reported as a loss.
            for harmed in harms(cut, &Files::default()).iter().chain([cut]) {
                let found = read(harmed).contents();
                let is_emptied = found.generation == attempted.generation && attempted.frames.is_empty();
                assert!(found.frames.starts_with(&confirmed.frames) || is_emptied, "seed {seed}, round {round}");
            }
        }
        if let Some(cut) = cuts.choose(rng).filter(|cut| !is_spoilt_twice(cut) && rng.random()) {
            next = cut.clone();
        } else {
            confirmed = attempted;
        }
        files_of(&path).iter().zip(&next).for_each(|(path, pages)| fs::write(path, pages.as_flattened()).unwrap());
        past.push(next);
    }
}

#[test]
fn the_same_harm_to_both_files_is_never_taken_for_a_torn_commit() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut stamp) = (folder.path().join("log"), Stamp::default());
    Log::create(&path, 1, &[1; 5000], stamp).unwrap();
    let mut log = Log::open(&path, &read(&files(&path)), stamp.next()).unwrap();
    log.append(&[2; 5000]);
    log.commit(stamp.next()).unwrap();
    for (at, page) in (0..4).flat_map(|at| [(at, ZEROS), (at, GARBAGE)]) {
        let mut harmed = files(&path);
        harmed.iter_mut().for_each(|file| file[at] = page);
        let found = Reading::from_pages(harmed, |_| stamp.commit);
        assert!(
            found.is_damaged(true) && found.contents().frames.iter().any(|byte| ![1, 2].contains(byte)),
            "page {at}"
        );
    }
}

#[test]
fn a_page_that_a_power_cut_has_torn_in_one_file_is_no_damage() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut stamp) = (folder.path().join("log"), Stamp::default());
    for len in [10, 5000] {
        Log::create(&path, 1, &[1; 5000], stamp).unwrap();
        let mut log = Log::open(&path, &read(&files(&path)), stamp.next()).unwrap();
        log.append(&[1]);
        log.commit(stamp.next()).unwrap();
        let (before, confirmed) = (files(&path), stamp.commit);
        log.append(&vec![2; len]);
        log.commit(stamp.next()).unwrap();
        let is_spoilt_twice = |[first, second]: &Files| first.iter().zip(second).any(|it| it == (&GARBAGE, &GARBAGE));
        for mut cut in power_cuts(&before, &files(&path), &mut SmallRng::seed_from_u64(0)) {
            let found = Reading::from_pages(cut.clone(), |_| confirmed);
            assert!(is_spoilt_twice(&cut) || !found.is_damaged(true));
            assert!(found.is_damaged(false) || cut.iter().all(|file| !file[..SLOTS].contains(&GARBAGE)));
            cut[0][SLOTS] = GARBAGE;
            assert!(Reading::from_pages(cut, |_| confirmed).is_damaged(true), "that page was not being written");
        }
    }
}

/// So a reader that reported these would also report power cuts that have lost nothing.
#[test]
fn two_harms_to_the_last_commit_go_unreported_only_if_a_power_cut_leaves_the_same_bytes() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut stamp, mut unreported) = (folder.path().join("log"), Stamp::default(), 0);
    for len in [10, 5000] {
        Log::create(&path, 1, &[1; 5000], stamp).unwrap();
        let (mut log, before) = (Log::open(&path, &read(&files(&path)), stamp.next()).unwrap(), files(&path));
        log.append(&vec![2; len]);
        log.commit(stamp.next()).unwrap();
        let after = files(&path);
        let torn = power_cuts(&before, &after, &mut SmallRng::seed_from_u64(0));
        let twice_harmed = harms(&after, &before).into_iter().flat_map(|once| harms(&once, &before));
        for mut harmed in twice_harmed {
            let found = read(&harmed);
            if found.contents() != read(&after).contents() && found.end != End::Loss {
                unreported += 1;
                harmed.iter_mut().for_each(|file| file.resize(after[0].len(), ZEROS));
                // One harm may follow a power cut, and must cost no report.
                assert!(torn.iter().any(|cut| (0..2).any(|file| cut[file] == harmed[file])));
            }
        }
    }
    assert!(unreported > 0);
}
