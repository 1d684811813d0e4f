//! Two people who are apart each delete and move a few lines of one list.

use super::crossings::apart;
use super::*;
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::ops::Range;

/// Deletes a line or moves one, and says which.
fn rearrange(fleet: &mut Fleet, peer: usize, rng: &mut SmallRng, is_one_edit: bool) -> String {
    let mut lines = Vec::from_iter(fleet.text(peer).split_inclusive('\n').map(String::from));
    let (from, to) = (rng.random_range(0..lines.len()), rng.random_range(0..lines.len()));
    let (start, line) = (lines[..from].concat().len(), lines.remove(from));
    let (is_imported, is_moved, at) = (rng.random_bool(0.3), to != from && rng.random(), lines[..to].concat().len());
    let mut edits = vec![(start..start + line.len(), "")];
    edits.extend(is_moved.then_some((at..at, &*line)));
    if is_one_edit && !is_imported {
        let splice =
            |(old, new): (Range<usize>, &str)| Splice { position: old.start, deleted: old.len(), inserted: new.into() };
        let now = fleet.read(peer, Fleet::LOG).unwrap();
        assert!(fleet.edit(peer, &now, edits.drain(..).map(splice).collect()));
    }
    for (old, new) in edits {
        if is_imported { fleet.import_lines(peer, old, new) } else { fleet.splice(peer, old, new) }
    }
    format!("{peer}{}: {:?}", if is_imported { " imports" } else { "" }, fleet.text(peer).replace("Do step ", ""))
}

/// Returns what is wrong, if a line is back or doubled with no mark.
fn cross(seed: u64) -> Option<String> {
    let (rng, mut story, mut had) = (&mut SmallRng::seed_from_u64(seed), Vec::new(), Vec::new());
    let list = String::from_iter(('A'..='G').map(|step| format!("Do step {step}\n")));
    let mut fleet = apart(&list, |fleet| {
        if seed % 4 == 1 {
            fleet.isolate(&[SHORE]);
        }
        for peer in [SHIP, SHORE] {
            for _ in 0..rng.random_range(1..=2) {
                story.push(rearrange(fleet, peer, rng, matches!(seed % 8, 3 | 4)));
                fleet.run_for([1, 200][rng.random_range(0..2)] * SECOND);
            }
            had.push(fleet.text(peer));
        }
    });
    let (text, conflicts) = (fleet.text(READER), fleet.conflicts(READER).unwrap());
    let is_bare = |line: &&str| {
        let is_unmarked = |&(at, _): &(usize, &str)| {
            !conflicts.iter().any(|it| it.position < at + line.len() && at < it.position + it.text.len())
        };
        text.match_indices(line).filter(is_unmarked).count() > usize::from(had.iter().all(|it| it.contains(line)))
    };
    let line = list.lines().find(is_bare)?;
    let marked = Vec::from_iter(conflicts.iter().map(|it| &it.text));
    Some(format!("seed {seed}: {line} in {:?} {marked:?} after {story:?}", text.replace("Do step ", "")))
}

/// `SEED` and `SEEDS` choose others.
#[test]
fn no_line_is_back_or_doubled_without_a_mark() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it: String| it.parse().unwrap());
    let first = number("SEED", 0);
    let failures = Vec::from_iter(
        (first..first + number("SEEDS", 50)).chain([80, 135, 146, 170, 1008, 1142, 1274]).filter_map(cross),
    );
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_correction_beside_a_moved_line_that_two_people_wrote_is_no_delete_of_it() {
    for (old, new) in [("Lock", "Bolt"), ("cap.", "lid.")] {
        let mut fleet = fleet("Open the cap.\nfill up.\nLock it.\nWait.\nGo in.\n");
        fleet.splice(READER, 14..15, "F");
        fleet.run_for(HOUR);
        fleet.isolate(&[SHIP, MATE]);
        let at = fleet.text(SHIP).find(old).unwrap();
        fleet.splice(SHIP, at..at + old.len(), new);
        fleet.delete(SHORE, "Fill up.\n");
        fleet.insert_after(SHORE, "Wait.\n", "Fill up.\n");
        fleet.run_for(HOUR);
        meet(&mut fleet);
        assert_all_read(&mut fleet, &"Open the cap.\nLock it.\nWait.\nFill up.\nGo in.\n".replace(old, new));
    }
}

#[test]
fn a_moved_line_is_not_marked_only_at_its_old_place() {
    assert_eq!([349, 2161, 2393].map(cross), [None, None, None]);
}

#[test]
fn a_line_that_is_moved_from_under_an_imported_correction_raises_nothing() {
    const TEXT: &str = "Stop.\nOpen the cap.\nFill to 80.\nClose it.\nWipe up.\nLock it.\nGo in.\n";
    for [mover, corrector] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(TEXT, |fleet| {
            fleet.delete(mover, "Fill to 80.\n");
            fleet.insert_after(mover, "Lock it.\n", "Fill to 80.\n");
            fleet.import_lines(corrector, 6..20, "Open the lid.\n");
        });
        assert_all_read(&mut fleet, "Stop.\nOpen the lid.\nClose it.\nWipe up.\nLock it.\nFill to 80.\nGo in.\n");
    }
}

#[test]
fn a_line_that_is_moved_below_the_next_is_marked_if_a_rival_has_deleted_both() {
    const LINES: [&str; 4] = ["Check the oil.\n", "Drain the filter.\n", "Grease the winch.\n", "Open the valve.\n"];
    for [mover, deleter] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(&LINES.concat(), |fleet| {
            fleet.delete(deleter, LINES[2]);
            fleet.run_for(5 * SECOND);
            fleet.delete(deleter, LINES[1]);
            let now = fleet.read(mover, Fleet::LOG).unwrap();
            let cut = Splice { position: LINES[0].len(), deleted: LINES[1].len(), inserted: "".into() };
            let paste = Splice { position: LINES[0].len() + LINES[2].len(), deleted: 0, inserted: LINES[1].into() };
            assert!(fleet.edit(mover, &now, vec![cut, paste]));
        });
        assert!(shown(&mut fleet, READER).iter().any(|it| it[0].contains("Drain the filter")), "{mover}");
    }
}
