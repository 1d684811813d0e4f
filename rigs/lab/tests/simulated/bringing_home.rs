//! `bring-home` of a retired laptop's folder.

use crate::dropping::{CAMP, NEWCOMER, restore, restored_by_a_camp};
use crate::folders::{self, ICE, text};
use crate::names::{trash, write};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Reply, Request};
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

const ORDERS: &str = "Shut the valve.\nCheck the pump.";

/// The ship and the mate are at sea with the hut's laptop, which plays the thief.
fn at_sea_with_a_thief() -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 1, 1], ORDERS);
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[SHIP, MATE, HUT]);
    fleet.run_for(Duration::from_secs(300));
    fleet
}

fn wiped_by(peer: usize, retyped: &str) -> Fleet {
    let mut fleet = at_sea_with_a_thief();
    fleet.delete(peer, ORDERS);
    fleet.settle();
    fleet.append(SHIP, retyped);
    fleet.settle();
    assert_eq!(fleet.text(MATE), retyped);
    fleet
}

/// The base takes each laptop's own edits, as after a capture. Says whether any was held back.
fn come_back(fleet: &mut Fleet, with_deletes: bool) -> bool {
    let [ship, mate, thief] = [SHIP, MATE, HUT].map(|peer| {
        fleet.inspect(peer, |it| Some(it.ledger()?.roster().get(it.me()?)?.profile.key)).flatten().unwrap()
    });
    fleet.agree(BASE, Order::Retire(vec![SHIP, MATE, HUT]));
    fleet.settle();
    let mut is_any_held_back = false;
    for (peer, key) in [(SHIP, ship), (MATE, mate)] {
        fleet.stop(peer);
        let copies = match with_deletes {
            true => Vec::from_iter(fleet.examine(peer).own_copies(key, &[thief])),
            false => Vec::from_iter(fleet.examine(peer).abandoned_copies()),
        };
        for mut copy in copies.into_iter().map(Result::unwrap) {
            copy.owner = Some(key);
            if !with_deletes {
                copy.forget_deletes();
            }
            let reply = fleet.ask(BASE, &Request::BringHome(copy.into()));
            let Some(Ok(Reply::BroughtHome(_, edits))) = reply else { panic!("{reply:?}") };
            is_any_held_back |= edits.iter().any(|it| it.is_held_back);
        }
    }
    is_any_held_back
}

#[test]
fn a_wipe_that_was_undone_at_sea_doubles_nothing_and_loses_nothing() {
    for wiper in [HUT, MATE] {
        let mut fleet = wiped_by(wiper, &format!("Día 2. {ORDERS} Done."));
        fleet.append(MATE, " Seen.");
        assert!(!come_back(&mut fleet, true));
        assert_eq!(fleet.text(BASE), format!("Día 2. {ORDERS} Done. Seen."));
    }
}

#[test]
fn restored_text_that_was_changed_since_is_held_back() {
    for with_deletes in [true, false] {
        let mut fleet = wiped_by(HUT, &ORDERS.replace("Check", "Oil"));
        assert!(come_back(&mut fleet, with_deletes));
        assert_eq!(fleet.text(BASE), ORDERS);
    }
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
fn text_that_two_members_bring_home_at_once_is_a_conflict_whose_empty_side_leaves_one_copy() {
    let mut fleet = with_a_stale_mate();
    fleet.bring_home(SHIP, BASE);
    fleet.start(SHIP);
    fleet.bring_home(SHIP, HUT);
    fleet.run_for(HOUR);
    assert_eq!(fleet.text(BASE).matches("Depot").count(), 2);
    let conflicts = fleet.conflicts(BASE).unwrap();
    assert!(matches!(&conflicts[..], [only] if only.sides.iter().any(|side| side.text.is_empty())), "{conflicts:?}");
    fleet.settle_conflict(BASE, &conflicts[0], Some("")).unwrap();
    fleet.stop(HUT);
    fleet.start(HUT);
    fleet.run_for(HOUR);
    assert_eq!((fleet.text(HUT), fleet.conflicts(HUT).unwrap().len()), (CORRECTED.into(), 0));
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

#[test]
fn text_that_was_put_back_on_the_other_side_does_not_stand_twice() {
    let (base, ship, fuel) = (folders::BASE, 2, "stores/fuel");
    let mut fleet = folders::fleet_of(Plan::new(&[0, 1, 2], ""), &[CAMP]);
    write(&mut fleet, base, fuel, "9 drums");
    fleet.run_for(HOUR);
    fleet.isolate(&[base]);
    fleet.stop(ship);
    restore(&mut fleet);
    restore(&mut fleet);
    fleet.start(ship);
    fleet.run_for(HOUR);
    let put_back = fleet.read(ship, fuel).unwrap();
    fleet.edit(ship, &put_back, vec![Splice { position: 7, deleted: 0, inserted: " left".into() }]);
    fleet.agree(base, Order::Retire(vec![CAMP, ship]));
    fleet.run_for(HOUR);
    fleet.bring_home(ship, base);
    assert_eq!(text(&mut fleet, base, fuel).unwrap(), "9 drums left");
}
