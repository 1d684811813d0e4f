//! `bring-home` of a retired laptop's folder.

use crate::dropping::{CAMP, NEWCOMER, restore, restored_by_a_camp};
use crate::folders::{self, ICE, text};
use crate::names::{trash, write};
use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_text::Splice;
use std::time::Duration;

const BASE: usize = 0;
const SHIP: usize = 1;
const MATE: usize = 2;
const HUT: usize = 3;
const HOUR: Duration = Duration::from_secs(3600);

/// The mate is shut with a wrong entry, which the ship has corrected since. The ship is retired.
fn with_a_stale_mate() -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 1, 2], "Check the pump daily.\nLog.");
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[SHIP, MATE]);
    fleet.append(SHIP, " Depot at 45 km.");
    fleet.settle();
    fleet.stop(MATE);
    fleet.splice(SHIP, 36..38, "60");
    fleet.agree(BASE, Order::Retire(vec![SHIP]));
    fleet.settle();
    fleet
}

const CORRECTED: &str = "Check the pump daily.\nLog. Depot at 60 km.";

#[test]
fn the_edits_of_a_laptop_that_has_heard_of_its_retirement_come_home() {
    let mut fleet = with_a_stale_mate();
    write(&mut fleet, SHIP, "ice", "12 m");
    fleet.delete(SHIP, " daily");
    fleet.heal();
    fleet.settle();
    fleet.bring_home(SHIP, BASE);
    assert_eq!(fleet.text(BASE), CORRECTED.replace(" daily", ""));
    assert_eq!(fleet.read(BASE, "ice").unwrap().text, "12 m");
}

#[test]
fn a_carrier_brings_back_nothing_old_though_the_bringer_is_gone() {
    for bringer in [BASE, HUT] {
        let mut fleet = with_a_stale_mate();
        fleet.bring_home(SHIP, bringer);
        fleet.settle();
        fleet.stop(HUT);
        fleet.stop(BASE);
        [BASE, MATE].into_iter().for_each(|peer| fleet.start(peer));
        fleet.heal();
        fleet.run_for(HOUR);
        assert_eq!([BASE, MATE].map(|peer| fleet.text(peer)), [CORRECTED; 2]);
    }
}

#[test]
fn an_older_folder_brings_back_nothing_old_though_a_passage_was_held_back() {
    let mut fleet = with_a_stale_mate();
    fleet.splice(SHIP, 0..21, "Check the pump weekly.");
    fleet.insert_after(BASE, "L", "o");
    fleet.agree(BASE, Order::Retire(vec![MATE]));
    fleet.settle();
    fleet.bring_home(SHIP, BASE);
    fleet.settle();
    fleet.start(MATE);
    fleet.bring_home(MATE, BASE);
    assert_eq!(fleet.text(BASE), CORRECTED.replace("Log", "Loog"));
}

#[test]
fn the_only_voter_brings_a_folder_home_while_all_others_are_away() {
    let mut fleet = with_a_stale_mate();
    fleet.stop(HUT);
    fleet.run_for(HOUR);
    fleet.bring_home(SHIP, BASE);
    assert_eq!(fleet.text(BASE), CORRECTED);
}

#[test]
fn text_that_a_write_off_kept_and_a_person_deleted_does_not_come_home() {
    let mut fleet = restored_by_a_camp(true);
    restore(&mut fleet);
    fleet.agree(CAMP, Order::Retire(vec![folders::BASE]));
    fleet.join(NEWCOMER, CAMP);
    let ice = fleet.read(CAMP, ICE).unwrap();
    fleet.edit(CAMP, &ice, vec![Splice { position: 0, deleted: 2, inserted: "3".into() }]);
    fleet.run_for(HOUR);
    fleet.isolate(&[folders::BASE]);
    fleet.start(folders::BASE);
    fleet.bring_home(folders::BASE, NEWCOMER);
    assert_eq!([ICE, "stores/fuel"].map(|doc| text(&mut fleet, NEWCOMER, doc).unwrap()), ["3 m, blue", "9 drums"]);
}

#[test]
fn an_absent_members_text_outlasts_an_emptying_or_a_retyping_that_is_held_back() {
    for anew in ["", "Check the pump daily. Ice."] {
        let (mut fleet, _) = Fleet::with_text([0, 1, 1, 2], "Check the pump daily.");
        fleet.seat(BASE, &[BASE]);
        fleet.isolate(&[SHIP, MATE]);
        fleet.append(MATE, " Ice.");
        fleet.settle();
        fleet.stop(MATE);
        fleet.delete(SHIP, "Check the pump daily. Ice.");
        if anew.is_empty() {
            trash(&mut fleet, SHIP, Fleet::LOG)
        } else {
            fleet.append(SHIP, anew)
        }
        fleet.insert_after(BASE, "the ", "bilge ");
        fleet.agree(BASE, Order::Retire(vec![SHIP]));
        fleet.settle();
        fleet.bring_home(SHIP, BASE);
        fleet.start(MATE);
        fleet.heal();
        fleet.run_for(HOUR);
        assert_eq!([BASE, MATE].map(|peer| fleet.text(peer)), ["Check the bilge pump daily. Ice."; 2], "{anew}");
    }
}
