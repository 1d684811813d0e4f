//! Segments, against a replica that never forgets.

use crate::fleet::{Fleet, for_seeds};
use crate::id;
use crate::naive::Naive;
use driftline_text::{Document, Edit, Segment, Span, Version};
use rand::Rng;
use rand::rngs::SmallRng;

/// A replica that has purged, the edits that it then takes, and a replica that has them all.
fn history(seed: u64) -> (Fleet, Document, Vec<Edit>, Naive) {
    let mut fleet = Fleet::new(seed);
    fleet.run(300);
    fleet.stop_purging();
    let (root, before) = (fleet.replicas[0].document.clone(), fleet.replicas[0].log.len());
    fleet.run(500);
    (1..fleet.replicas.len()).for_each(|other| fleet.sync(other, 0, usize::MAX));
    let (edits, naive) = (fleet.replicas[0].log[before..].to_vec(), fleet.replicas[0].naive.clone());
    (fleet, root, edits, naive)
}

/// Halves `edits` again and again, and thins every part as far as the later ones allow.
fn summary(edits: &[Edit], keep: Option<&Version>, rng: &mut SmallRng) -> Segment {
    let segment = if edits.len() < 2 || rng.random_ratio(1, 8) {
        Segment::of(edits.iter())
    } else {
        let (older, newer) = edits.split_at(rng.random_range(0..=edits.len()));
        let newer = summary(newer, keep, rng);
        let needed: Option<Version> = keep.map(|keep| keep.spans().chain(newer.anchors().spans()).collect());
        let older = summary(older, needed.as_ref(), rng);
        assert!(older.has_all(&newer.anchors()));
        older.then(newer)
    };
    let segment = keep.into_iter().fold(segment, Segment::thinned);
    match rng.random_range(0..12) {
        0 => Segment::from_bytes(&segment.to_bytes()).unwrap(),
        1 => Segment::from_bytes(&segment.to_bytes_fast()).unwrap(),
        _ => segment,
    }
}

/// Inserts at each of `anchors`, with any key that could still come.
fn probe(mut document: Document, mut naive: Naive, anchors: &Version, floor: u64, rng: &mut SmallRng) {
    document.check_invariants();
    assert_eq!(document.text(), naive.text());
    for item in naive.clone().0.iter().filter(|item| anchors.contains(item.id)).take(60) {
        let lowest = item.key.0.max(floor) + 1;
        let clock = rng.random_range(lowest..=lowest.max(document.clock()));
        let edit = Edit::Insert { id: id(rng.random(), 0), anchor: Some(item.id), clock, text: "?".into() };
        document.apply(&edit).unwrap();
        naive.apply(&edit);
    }
    assert_eq!(document.text(), naive.text());
}

fn some_of(edits: &[Edit], rng: &mut SmallRng) -> Version {
    let inserts = edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
    inserts.filter(|_| rng.random_ratio(1, 6)).map(|edit| Span::from(edit.id())).collect()
}

#[test]
fn whole_segments_make_the_very_document_that_their_edits_do() {
    for_seeds(40, |seed| {
        let (mut fleet, root, edits, naive) = history(seed);
        let mut applied = root.clone();
        edits.iter().for_each(|edit| applied.apply(edit).unwrap());
        // The receiver may have any part of it already.
        let (segment, mut receiver) = (summary(&edits, None, &mut fleet.rng), root);
        let had = &edits[..fleet.rng.random_range(0..=edits.len()) * (seed as usize % 2)];
        had.iter().for_each(|edit| receiver.apply(edit).unwrap());
        let mut composed = receiver.with_segment(segment.without(&had.iter().map(Edit::span).collect())).unwrap();
        assert!(!composed.is_thin());
        composed.check_invariants();
        assert_eq!((composed.text(), composed.markers()), (naive.text(), applied.markers()));
        let have = &fleet.replicas[0].have;
        let delta = |document: &Document| document.delta(&Version::default(), have, &Version::default());
        assert_eq!(delta(&composed), delta(&applied));
        composed.purge(have);
        assert_eq!(composed.markers(), 0);
    });
}

#[test]
fn summaries_put_every_edit_whose_anchor_they_keep_in_the_right_place() {
    for_seeds(60, |seed| {
        let (mut fleet, root, edits, naive) = history(seed);
        let (keep, floor) = (some_of(&edits, &mut fleet.rng), root.clock());
        let mut applied = root.clone();
        edits.iter().for_each(|edit| applied.apply(edit).unwrap());
        let summary = summary(&edits, Some(&keep), &mut fleet.rng);
        let (dropped, thin) = (summary.dropped_markers(), root.with_segment(summary).unwrap());
        assert_eq!((thin.markers() + dropped, thin.checksum()), (applied.markers(), applied.checksum()));
        let anchors = keep.spans().chain(thin.runs(0..thin.len())).collect();
        probe(thin, naive, &anchors, floor, &mut fleet.rng);
    });
}

#[test]
fn a_settled_document_takes_later_segments_and_is_an_ordinary_one() {
    for_seeds(40, |seed| {
        let (mut fleet, root, edits, naive) = history(seed);
        let (older, newer) = edits.split_at(fleet.rng.random_range(0..=edits.len()));
        let (newer, mut applied) = (Segment::of(newer.iter()), root.clone());
        let older = summary(older, Some(&newer.anchors()), &mut fleet.rng);
        let settled = root.settled(older, &newer.anchors()).unwrap();
        assert!(!settled.is_thin());
        let mut document = settled.with_segment(newer).unwrap();
        assert_eq!(document.text(), naive.text());

        let have = &fleet.replicas[0].have;
        edits.iter().for_each(|edit| applied.apply(edit).unwrap());
        [&mut document, &mut applied].into_iter().for_each(|document| document.purge(have));
        assert_eq!((document.markers(), document.checksum()), (0, applied.checksum()));
        // A delta fits only if both know of the same purged characters.
        document.with_delta(have, have, have, &applied.delta(have, have, have)).unwrap();
    });
}

#[test]
fn a_summary_says_which_markers_it_lacks() {
    let mut document = Document::new();
    let edits = [document.insert(id(1, 0), 0, "ice").unwrap(), document.delete(id(1, 3), 1, 2).unwrap()];
    let only = |counter| Version::from_iter([Span::from(id(1, counter))]);
    let summary = Segment::of(edits.iter()).thinned(&only(2));
    assert_eq!([0, 1, 2].map(|counter| summary.has_all(&only(counter))), [true, false, true]);
    assert_eq!(summary.markers(), only(2));
}

#[test]
fn a_segment_says_what_it_takes_to_unpack() {
    let insert = Edit::Insert { id: id(1, 0), anchor: None, clock: 1, text: "ice ".repeat(500).into() };
    let bytes = Segment::of([insert].iter()).to_bytes();
    assert!((2_000..3_000).contains(&Segment::unpacked_bytes(&bytes).unwrap()));
}

#[test]
fn a_segment_names_the_edits_that_it_could_not_place() {
    let first = Edit::Insert { id: id(1, 0), anchor: None, clock: 1, text: "a".into() };
    let after_a_gap = Edit::Insert { id: id(2, 0), anchor: Some(id(1, 8)), clock: 10, text: "z".into() };
    assert!(Segment::of([first, after_a_gap].iter()).ids().contains(id(2, 0)));
}

#[test]
fn a_segment_and_a_document_make_the_same_of_edits_that_name_what_never_was() {
    let mut document = Document::new();
    document.insert(id(1, 0), 0, "pack ice").unwrap();
    let garbage = [
        Edit::Delete { id: id(2, 0), targets: [Span::new(id(1, 0).stream, 5..1 << 50)].into() },
        Edit::Insert { id: id(2, 1), anchor: Some(id(3, 7)), clock: 20, text: "lost".into() },
        Edit::Insert { id: id(2, 5), anchor: Some(id(2, 9)), clock: 30, text: "early".into() },
        Edit::Insert { id: id(1, 8), anchor: Some(id(1, 3)), clock: 40, text: "s".into() },
    ];
    let composed = document.clone().with_segment(Segment::of(garbage.iter())).unwrap();
    garbage.iter().for_each(|edit| drop(document.apply(edit)));
    assert_eq!([composed.text(), document.text()], ["packs "; 2]);
}

#[test]
fn a_checksum_shows_a_marker_that_was_never_had() {
    let (mut all, mut some) = (Document::new(), Document::new());
    some.apply(&all.insert(id(1, 0), 0, "ice").unwrap()).unwrap();
    all.insert(id(2, 0), 0, "thin ").unwrap();
    all.delete(id(2, 5), 0, 5).unwrap();
    assert_eq!(all.text(), some.text());
    assert_ne!(all.checksum(), some.checksum());
}

#[test]
fn damaged_bytes_are_refused_or_give_a_segment_that_can_be_applied() {
    for_seeds(5, |seed| {
        let (mut fleet, root, edits, _) = history(seed);
        let sound = Segment::of(edits.iter()).to_bytes();
        for _ in 0..100 {
            let mut bytes = sound.clone();
            bytes[fleet.rng.random_range(0..sound.len().min(120))] = fleet.rng.random();
            let applied = Segment::from_bytes(&bytes).and_then(|segment| root.clone().with_segment(segment));
            applied.iter().for_each(Document::check_invariants);
        }
    });
}

/// So many people type through one stream, a key each in turn, and take back one key in four.
fn typed_in_turns(typists: usize, keys: usize) -> (Document, Vec<Edit>) {
    let (mut document, mut rng) = (Document::new(), <SmallRng as rand::SeedableRng>::seed_from_u64(1));
    let mut edits = vec![document.insert(id(1, 0), 0, &"-".repeat(100 * typists)).unwrap()];
    let mut cursors = Vec::from_iter((1..=typists).map(|typist| 100 * typist));
    for typist in (0..typists).cycle().take(keys) {
        let (next, at, is_backspace) = (edits.last().unwrap().span().end(), cursors[typist], rng.random_ratio(1, 4));
        edits.push(
            if is_backspace { document.delete(next, at - 1, 1) } else { document.insert(next, at, "x") }.unwrap(),
        );
        cursors[typist..].iter_mut().for_each(|at| *at = if is_backspace { *at - 1 } else { *at + 1 });
    }
    (document, edits)
}

#[test]
fn keys_of_several_typists_in_one_stream_take_under_a_byte_each() {
    const KEYS: usize = 10_000;
    for typists in [1, 2, 4, 7] {
        let (document, edits) = typed_in_turns(typists, KEYS);
        let bytes = Segment::of(edits.iter()).to_bytes();
        assert!(bytes.len() < KEYS, "{typists} typists took {} bytes", bytes.len());
        let read = Document::new().with_segment(Segment::from_bytes(&bytes).unwrap()).unwrap();
        assert_eq!(read.snapshot(), document.snapshot());
    }
}

#[test]
fn a_forged_segment_of_several_typists_is_refused_or_can_be_applied() {
    let sound = Segment::of(typed_in_turns(4, 1000).1.iter()).to_bytes();
    let (end, checksum) = (sound.len() - 4, u32::from_le_bytes(*sound.last_chunk().unwrap()));
    let sealed = (0..end).find(|&start| crc32fast::hash(&sound[start..end]) == checksum).unwrap()..end;
    for (at, flip) in sealed.clone().flat_map(|at| [(at, 1), (at, 0x90)]) {
        let mut bytes = sound[..end].to_vec();
        bytes[at] ^= flip;
        bytes.extend(crc32fast::hash(&bytes[sealed.clone()]).to_le_bytes());
        let applied = Segment::from_bytes(&bytes).and_then(|segment| Document::new().with_segment(segment));
        applied.iter().for_each(Document::check_invariants);
    }
}
