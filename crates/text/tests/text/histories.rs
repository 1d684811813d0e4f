//! Random histories.

use crate::fleet::{Fleet, Replica, for_seeds};
use crate::naive::{Item, Naive};
use driftline_rules::Rule;
use driftline_text::{Carrying, Document, Edit, Id, Span, Version, with_markers_of};
use rand::Rng;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

fn history(seed: u64) {
    let mut fleet = Fleet::new(seed);
    fleet.run(if seed.is_multiple_of(8) { 2000 } else { 400 });
    fleet.settle();
}

#[test]
fn replicas_that_purge_match_one_that_never_does() {
    for_seeds(200, history);
}

#[test]
fn leaving_out_any_rule_breaks_some_history() {
    for rule in [Rule::VisibleAnchor, Rule::Barrier, Rule::SteadyClock] {
        let broken = |&seed: &u64| rule.dropped(|| std::panic::catch_unwind(|| history(seed)).is_err());
        let broken: Vec<u64> = (0..200).filter(broken).take(3).collect();
        assert_eq!(broken.len(), 3, "hardly anything noticed that {rule:?} was dropped");
        broken.into_iter().for_each(history);
    }
}

#[test]
fn withdrawn_edits_leave_no_trace() {
    for_seeds(200, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(500);
        // What one replica has and another lacks is closed under dependence, and cannot be stable.
        let (a, b) = fleet.pair();
        let [replica, other] = fleet.replicas.get_disjoint_mut([a, b]).unwrap();
        let cut = &fleet.checkpoints[replica.purged].cut;
        let dead = replica.have.without(&other.have).without(cut);
        replica.document.withdraw(&dead, &replica.undo).unwrap();
        replica.document.check_invariants();

        let withdrawn: Vec<Edit> = replica.log.extract_if(.., |edit| dead.contains(edit.id())).collect();
        (replica.naive, replica.have) = (replica.log.iter().collect(), replica.have.without(&dead));
        assert_eq!(replica.document.text(), replica.naive.text());
        replica.lacks(other).into_iter().for_each(|edit| replica.receive(edit));
        withdrawn.iter().for_each(|edit| replica.receive(edit));
        fleet.run(100);
        fleet.settle();
    });
}

#[test]
fn stranded_edits_are_reissued_as_the_model_does() {
    for_seeds(200, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(300);
        let mut crew = [2, 3].map(|stream| Replica { next: crate::id(stream, 0), ..fleet.replicas[0].clone() });
        let shared = crew[0].log.len();
        for _ in 0..80 {
            crew.rotate_left(fleet.rng.random_range(0..2));
            let [one, other] = &mut crew;
            one.edit(&mut fleet.rng, fleet.paste);
            if fleet.rng.random_ratio(1, 6) {
                one.lacks(other).into_iter().for_each(|edit| one.receive(edit));
            }
        }
        let [old, _] = crew;
        fleet.run(400);
        let new = &mut fleet.replicas[0];
        let settled = fleet.checkpoints[new.purged].cut.clone();
        let carried = old.log[shared..].iter().map(Edit::span).collect();
        let carrying = Carrying { settled, carried, ..Carrying::default() };
        // In two goes, so that the second finds some of its old neighbours re-issued already.
        for stranded in old.log[shared..].chunks(25) {
            for (original, result) in
                stranded.iter().zip(new.document.reanchor(&old.document, stranded, &carrying).unwrap())
            {
                let is_unpurged = |id| old.document.position_of(id).and(new.document.position_of(id)).is_some();
                check_reissue(&old.naive, &mut new.naive, &carrying, is_unpurged, original, result);
            }
            assert_eq!(new.document.text(), new.naive.text());
            assert!(new.document.reordered(&old.document).is_empty());
            new.document.check_invariants();
        }
    });
}

fn check_reissue(
    old: &Naive,
    new: &mut Naive,
    carrying: &Carrying,
    is_unpurged: impl Fn(Id) -> bool,
    original: &Edit,
    edit: Edit,
) {
    let Carrying { settled, carried, .. } = carrying;
    assert_eq!(edit.span(), original.span());
    let live: Version = new.live().map(|item| Span::from(item.id)).collect();
    let (named, originally): (Version, Version) = (edit.names().collect(), original.names().collect());
    if let Edit::Insert { id, anchor, .. } = edit {
        let left: Vec<Id> = old.0.iter().map(|item| item.id).take_while(|&other| other != id).collect();
        // So does a marker whose deletes may yet come to nothing.
        let may_be_back = |item: &&Item| !item.is_deleted_in(settled);
        let may_show: Version = new.0.iter().filter(may_be_back).map(|item| Span::from(item.id)).collect();
        let nearest = left.iter().copied().rfind(|&id| live.contains(id) || may_show.contains(id) && is_unpurged(id));
        // It also stays behind the newer text that stands before any marker on its left.
        let start = new.0.iter().position(|item| Some(item.id) == nearest).map_or(0, |at| at + 1);
        let rest = Vec::from_iter(new.0[start..].iter().map(|item| item.id).filter(|&id| !carried.contains(id)));
        let passed = &rest[..rest.iter().rposition(|id| left.contains(id) && is_unpurged(*id)).unwrap_or(0)];
        let due = passed.iter().copied().rfind(|&id| live.contains(id)).or(nearest);
        // A new anchor is never in the middle of typing of which the old copy has only the start.
        let after = Vec::from_iter(new.live().map(|item| item.id).skip_while(|&id| Some(id) != due));
        let is_new = !matches!(original, Edit::Insert { anchor, .. } if *anchor == due);
        let goes_on = |&id: &Id| id.stream == after[0].stream && old.0.iter().all(|item| item.id != id);
        let is_split = is_new && after.get(1).is_some_and(|&next| next == after[0].plus(1));
        let end = after.iter().copied().skip(1).take_while(|id| is_split && goes_on(id)).last();
        assert_eq!(anchor, end.or(due));
    } else {
        let kept = Version::from_iter(new.0.iter().map(|item| Span::from(item.id)).chain(settled.spans()));
        assert_eq!(named, kept.intersection(&originally));
    }
    new.apply(&edit);
}

#[test]
fn a_marker_from_another_copy_puts_an_insert_in_the_right_place() {
    let (placed, none) = (AtomicUsize::new(0), Version::default());
    for_seeds(1000, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(200);
        fleet.stop_purging();
        fleet.run(100);
        let (from, to) = fleet.pair();
        fleet.sync(to, from, usize::MAX);
        let mut whole = fleet.replicas[from].clone();
        let (cut, bare) = (whole.have.clone(), whole.document.thinned(&none, &whole.have));
        let older = fleet.replicas[to].clone();
        let other = if seed % 2 == 0 { older.document } else { older.document.thinned(&none, &none) };
        let Some(mut thin) = with_markers_of(&bare, &other, &cut, &cut) else { return };

        fleet.run(60);
        for replica in &fleet.replicas {
            for edit in whole.lacks(replica) {
                whole.have.insert(edit.span());
                if thin.apply(edit).is_ok() {
                    whole.naive.apply(edit);
                    let is_new = |name: Span| cut.covers(name) && bare.position_of(name.start).is_none();
                    placed.fetch_add(
                        usize::from(matches!(edit, Edit::Insert { .. }) && edit.names().any(is_new)),
                        Relaxed,
                    );
                }
                assert_eq!(thin.text(), whole.naive.text());
            }
        }
        thin.check_invariants();
    });
    assert!(placed.load(Relaxed) > 100, "{placed:?}");
}

#[test]
fn a_thin_copy_puts_every_edit_whose_anchor_it_has_in_the_right_place() {
    for_seeds(200, |seed| {
        let mut fleet = Fleet::new(seed);
        fleet.run(300);
        let (from, to) = fleet.pair();
        let before = fleet.replicas[to].clone();
        let (_, stable) = fleet.since(from, to);
        fleet.stop_purging();
        fleet.run(200);
        let recent = fleet.replicas[from].have.clone();
        fleet.run(30);
        fleet.sync(to, from, usize::MAX);
        let mut whole = fleet.replicas[from].clone();

        let delta = whole.document.thinned(&before.have, &recent).delta(&before.have, &whole.have, &stable);
        let thin = before.document.with_delta(&before.have, &whole.have, &stable, &delta).unwrap();
        let mut thin =
            Document::from_snapshot(&if seed % 2 == 0 { thin.snapshot() } else { thin.snapshot_fast() }).unwrap();
        assert!(thin.is_thin() && thin.text() == whole.naive.text());

        fleet.run(60);
        let mut own = crate::id(1, 0);
        for other in &fleet.replicas {
            for edit in whole.lacks(other) {
                whole.have.insert(edit.span());
                let placed = matches!(edit, Edit::Delete { .. })
                    || edit.names().all(|name| thin.position_of(name.start).is_some());
                assert_eq!(thin.apply(edit).is_ok(), placed);
                if placed {
                    whole.naive.apply(edit);
                }
                if fleet.rng.random_ratio(1, 5) {
                    let position = thin.position_of(crate::id(1, own.counter.max(1) - 1)).map_or(0, |last| last + 1);
                    whole.naive.apply(&thin.insert(own, position.min(thin.len()), "x").unwrap());
                    own = own.plus(1);
                }
                assert_eq!(thin.text(), whole.naive.text());
            }
        }
        thin.check_invariants();
    });
}
