//! A peer does not erase its own last readable copy of an edit.

use crate::damage::come_home;
use crate::rules::the_story_needs;
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::{Harm, Region};
use driftline_rules::Rule;

const SHORE: usize = 0;
const SHIP: usize = 1;

fn paste(fleet: &mut Fleet) {
    fleet.start(SHIP);
    if let Some(cargo) = fleet.read(SHIP, "cargo") {
        fleet.append_to(SHIP, &cargo, &"flour ".repeat(400));
    }
}

/// A flush moves the ship's edit from a log to a blob. That blob is damaged, and `afterwards` follows.
fn outlive_damage(afterwards: fn(&mut Fleet)) {
    for harm in [Harm::ZeroSector, Harm::Unreadable, Harm::Vanish] {
        let thresholds = Thresholds { flush_bytes: 4000, ..Thresholds::USUAL };
        let mut fleet = Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1], "Day 1.") });
        fleet.seat(SHORE, &[SHORE]);
        fleet.create(SHIP, "cargo");
        fleet.settle();
        fleet.isolate(&[SHIP]);
        fleet.settle();
        fleet.append(SHIP, " Man overboard.");
        while !fleet.damage(SHIP, harm, &[Region::FlushedText(b"Man overboard")]) {
            paste(&mut fleet);
        }
        afterwards(&mut fleet);
        come_home(&mut fleet, SHIP);
        assert_eq!(fleet.text(SHORE), "Day 1. Man overboard.", "after {harm:?}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_start_takes_a_damaged_edit_from_the_older_log() {
    the_story_needs(Rule::SalvageLeftovers, || outlive_damage(|fleet| fleet.crash(SHIP, Crash::Kill)));
}

#[test]
fn no_flush_empties_the_log_that_has_the_last_copy_of_an_edit() {
    the_story_needs(Rule::ReadBackBeforeEmptying, || outlive_damage(|fleet| (0..30).for_each(|_| paste(fleet))));
}

#[test]
fn nor_does_a_clean_stop() {
    the_story_needs(Rule::ReadBackBeforeEmptying, || outlive_damage(|fleet| fleet.stop(SHIP)));
}
