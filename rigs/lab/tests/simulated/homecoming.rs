//! Text that a write-off has taken comes back with the peer that still had it.

use crate::lost_cut::{lose_the_cut, readings, write_offs};
use crate::rules::the_story_needs;
use driftline_lab::fleet::Fleet;
use driftline_lab::fuzz::deletions;
use driftline_lab::host::Order;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_rules::Rule;
use std::time::Duration;

fn force_a_write_off(fleet: &mut Fleet, operator: usize) {
    for _ in 0..2 {
        if write_offs(fleet, operator) == Some(0) {
            fleet.agree(operator, Order::RestoreCouncil);
            fleet.settle();
        }
    }
    assert_eq!(write_offs(fleet, operator), Some(1));
}

#[test]
fn a_replacement_and_a_whole_document_come_back() {
    let (mut fleet, peers @ [base, hut, ship, camp]) = Fleet::with_text([0, 1, 2, 3], "Set 40 psi. Log:");
    fleet.seat(base, &[base, hut]);
    fleet.stop(camp);
    fleet.append(ship, &readings());
    fleet.splice(ship, 4..6, "55");
    fleet.create(base, "ice");
    let ice = fleet.read(base, "ice").unwrap();
    fleet.append_to(base, &ice, &readings());
    fleet.settle();
    lose_the_cut(&mut fleet, peers);
    force_a_write_off(&mut fleet, camp);
    fleet.append(camp, " Later.");
    assert_eq!(fleet.text(camp), "Set 40 psi. Log: Later.");

    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.text(camp).replace(&readings(), "…"), "Set 55 psi. Log:… Later.");
    assert!(fleet.read(camp, "ice").is_some_and(|it| it.text == readings()));
    fleet.assert_promises_kept();
}

/// The write-off's ids cover all that the camp lacks, though the base has kept the log, and has deleted that line.
#[test]
fn a_damaged_voters_text_comes_back_and_what_it_had_deleted_does_not() {
    the_story_needs(Rule::PutBackOnProof, || {
        let (mut fleet, [base, ship, tender, camp]) = Fleet::with_text([0, 1, 2, 3], "Log.");
        fleet.seat(base, &[base]);
        fleet.create(base, "ice");
        fleet.settle();
        fleet.stop(camp);
        fleet.agree(base, Order::Remove(vec![camp]));
        fleet.append(tender, " Route is safe.");
        fleet.settle();
        fleet.stop(tender);
        fleet.agree(base, Order::Remove(vec![tender]));
        fleet.delete(base, " Route is safe.");
        for _ in 0..40 {
            let ice = fleet.read(base, "ice").unwrap();
            fleet.append_to(base, &ice, &readings());
        }
        fleet.run_for(Duration::from_secs(3 * 3600));
        [base, ship].into_iter().for_each(|peer| fleet.stop(peer));
        let slot = Kind::Base.slot(fleet.number_on_disk(base, "ice"));
        assert!(fleet.damage(base, Harm::FlipBit, &[Region::Slot(slot)]));
        [base, camp].into_iter().for_each(|peer| fleet.start(peer));
        fleet.read(base, "ice");
        fleet.settle();
        force_a_write_off(&mut fleet, base);
        assert_eq!(fleet.read(base, "ice").unwrap().text.len(), 0);

        for peer in [ship, tender] {
            fleet.start(peer);
            fleet.run_for(Duration::from_secs(3600));
        }
        assert!(fleet.read(camp, "ice").unwrap().text == readings().repeat(40));
        assert_eq!(fleet.text(base), "Log.");
    });
}

#[test]
fn random_write_offs_leave_each_word_that_a_disk_had_just_once() {
    the_story_needs(Rule::PutBackOnce, || (0..40).for_each(deletions::write_offs));
}
