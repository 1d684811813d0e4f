//! Bad input is an error, never a panic or a change.

use crate::fleet::{Fleet, for_seeds};
use crate::id;
use driftline_text::{Document, Edit, Error, Span, Version};
use rand::Rng;
use rand::rngs::SmallRng;

fn damage(bytes: &[u8], rng: &mut SmallRng) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), rng.random_range(0..bytes.len()));
    match rng.random_range(0..6) {
        0 => bytes.truncate(at),
        1 => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
        2 => bytes[at] = rng.random(),
        3 => bytes[at..].iter_mut().for_each(|byte| *byte = rng.random()),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

/// Whatever was accepted must be a document that works.
fn exercise(mut document: Document, stable: &Version) {
    document.check_invariants();
    let text = document.text();
    assert_eq!(Document::from_snapshot(document.snapshot()).unwrap().text(), text);
    let _ = document.insert(id(5, 0), document.len() / 2, "x");
    let _ = document.delete(id(5, 1), 0, document.len() / 2);
    document.purge(stable);
    document.check_invariants();
}

#[test]
fn bad_edits_are_refused() {
    let mut document = Document::new();
    document.insert(id(1, 0), 0, "ice").unwrap();
    let before = document.snapshot();
    let insert = |id, anchor, clock, text: &str| Edit::Insert { id, anchor, clock, text: text.into() };
    for (edit, error) in [
        (insert(id(2, 0), Some(id(1, 3)), 9, "x"), Error::UnknownAnchor(id(1, 3))),
        (insert(id(2, 0), Some(id(7, 0)), 9, "x"), Error::UnknownAnchor(id(7, 0))),
        (insert(id(2, 0), Some(id(1, 1 << 40)), 9, "x"), Error::UnknownAnchor(id(1, 1 << 40))),
        (insert(id(2, 0), None, 9, ""), Error::InvalidInsert),
        (insert(id(2, 0), None, 0, "x"), Error::InvalidInsert),
        (insert(id(2, 0), None, u64::MAX, "x"), Error::TooLarge),
        (insert(id(2, u64::MAX), None, 9, "x"), Error::TooLarge),
        (insert(id(1, 2), None, 9, "xy"), Error::IdInUse(id(1, 2))),
    ] {
        assert_eq!(document.apply(&edit), Err(error));
    }
    assert_eq!(document.insert(id(2, 0), 4, "x"), Err(Error::OutOfRange { position: 4, len: 3 }));
    assert_eq!(document.insert(id(1, 2), 0, "x"), Err(Error::IdInUse(id(1, 2))));
    assert!(document.delete(id(2, 0), 1, usize::MAX).is_err() && document.slice(2..4).is_err());
    assert_eq!(document.snapshot(), before);
}

#[test]
fn a_delete_skips_the_targets_that_are_missing() {
    for len in [3, u64::MAX - 1] {
        let mut document = Document::new();
        document.insert(id(1, 0), 0, "ice").unwrap();
        let targets = [Span { start: id(7, 0), len }, Span { start: id(1, 1), len }].into_iter().collect();
        assert_eq!(document.apply(&Edit::Delete { id: id(2, 0), targets }), Ok(()));
        assert_eq!(document.text(), "i");
        document.check_invariants();
    }
}

#[test]
fn damaged_edits_are_refused_or_work() {
    for_seeds(40, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(200);
        let mut document = Document::new();
        for edit in &fleet.replicas[0].log {
            let mut bytes = Vec::new();
            edit.encode(&mut bytes);
            for damaged in (0..10).filter_map(|_| Edit::decode(&damage(&bytes, &mut fleet.rng)).ok()) {
                let mut copy = document.clone();
                match copy.apply(&damaged) {
                    Ok(()) => exercise(copy, &fleet.replicas[0].have),
                    Err(_) => assert_eq!(copy.snapshot_fast(), document.snapshot_fast()),
                }
            }
            document.apply(edit).unwrap();
        }
    });
}

#[test]
fn damaged_snapshots_are_refused_and_forged_ones_are_refused_or_work() {
    for_seeds(60, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(400);
        let replica = &fleet.replicas[0];
        for bytes in [replica.document.snapshot(), replica.document.snapshot_fast()] {
            for _ in 0..150 {
                let damaged = damage(&bytes, &mut fleet.rng);
                assert!(damaged == bytes || Document::from_own_snapshot(&damaged).is_err());
                let mut forged = damage(&bytes[..bytes.len() - 4], &mut fleet.rng);
                forged.extend(crc32fast::hash(&forged).to_le_bytes());
                Document::from_snapshot(&forged).into_iter().for_each(|document| exercise(document, &replica.have));
            }
        }
    });
}

#[test]
fn a_damaged_or_misplaced_delta_never_gives_a_wrong_text() {
    for_seeds(60, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(300);
        let older = fleet.replicas[1].document.clone();
        fleet.stop_purging();
        fleet.run(100);
        let (since, stable) = fleet.since(0, 1);
        let receiver = fleet.replicas[1].document.clone();
        fleet.run(100);
        fleet.sync(1, 0, usize::MAX);
        let (sender, cut) = (&fleet.replicas[0].document, &fleet.replicas[0].have);
        let delta = sender.delta(&since, cut, &stable);
        assert_eq!(receiver.clone().with_delta(&since, cut, &stable, &delta).unwrap().text(), sender.text());
        for (base, since, cut) in [(&older, &since, cut), (&receiver, &stable, cut), (&receiver, &since, &since)] {
            assert!(
                base.clone().with_delta(since, cut, &stable, &delta).ok().is_none_or(|new| new.text() == sender.text())
            );
        }
        for damaged in (0..200).map(|_| damage(&delta, &mut fleet.rng)).filter(|damaged| *damaged != delta) {
            assert!(receiver.clone().with_delta(&since, cut, &stable, &damaged).is_err());
        }
    });
}
