//! Stories of a cut that the voters lose before they have passed it on.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Lost, State};
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::EpochKind;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_protocol::wait::Cause;
use std::time::Duration;

fn read(fleet: &mut Fleet, peer: usize) -> Option<u64> {
    fleet.inspect(peer, |inspector| Some(inspector.ledger()?.index().0))?
}

pub fn write_offs(fleet: &mut Fleet, peer: usize) -> Option<usize> {
    fleet.inspect(peer, |it| {
        Some(it.ledger()?.history().iter().filter(|epoch| epoch.event == EpochKind::Lost).count())
    })?
}

/// More than comes in one packet with the ledger.
pub fn readings() -> String {
    (0..2000u32).fold(" 40 kn".into(), |text: String, hour| format!("{text} {}", hour.wrapping_mul(2_654_435_761)))
}

/// Both voters lose their disks once the camp has read of a cut with the readings in it. Only the ship has those.
pub fn fleet_whose_cut_is_at_sea() -> (Fleet, [usize; 3]) {
    let (mut fleet, [base, hut, ship, camp]) = Fleet::with_text([0, 1, 2, 3], "wind");
    fleet.seat(base, &[base, hut]);
    fleet.stop(camp);
    fleet.append(base, &readings());
    fleet.create(base, "ice");
    fleet.settle();
    lose_the_cut(&mut fleet, [base, hut, ship, camp]);
    assert_eq!(fleet.text(base), "wind");
    (fleet, [base, camp, ship])
}

pub fn lose_the_cut(fleet: &mut Fleet, [base, hut, ship, camp]: [usize; 4]) {
    fleet.stop(ship);
    fleet.start(camp);
    fleet.run_to_the_moment(|fleet| read(fleet, camp) == read(fleet, base));
    fleet.isolate(&[camp]);
    [base, hut].into_iter().for_each(|voter| fleet.restore(voter, &Backup::default()));
    [base, hut].into_iter().for_each(|voter| fleet.start(voter));
    fleet.run_for(Duration::from_secs(1));
    fleet.heal();
    fleet.settle();
}

#[test]
fn a_cut_is_not_given_up_while_a_member_that_may_hold_it_is_away() {
    let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
    fleet.insert_after(base, "wind", " NW");
    fleet.settle();
    assert_eq!((fleet.text(camp).as_str(), write_offs(&mut fleet, base)), ("wind NW", Some(0)));
    let waits = fleet.inspect(camp, |inspector| inspector.waits()).unwrap();
    assert!(waits.iter().any(|wait| wait.reason.cause == Cause::CutLost && wait.reason.whom.len() == 1));

    fleet.start(ship);
    fleet.settle();
    assert!(fleet.text(camp).contains("40 kn") && write_offs(&mut fleet, base) == Some(0));
    fleet.assert_promises_kept();
}

#[test]
fn an_operator_gives_a_cut_up_and_the_ship_that_had_it_puts_its_text_back() {
    let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
    // Once for the voters, which wait for every member, and once for the cut.
    for _ in 0..2 {
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
    }
    assert_eq!((write_offs(&mut fleet, base), fleet.state(base)), (Some(1), Some(State::Member)));
    fleet.agree(camp, Order::Remove(vec![ship]));
    fleet.delete(base, "w");
    fleet.settle();

    fleet.start(ship);
    fleet.insert_after(ship, " 40 k", "!");
    fleet.settle();
    let whole = format!("ind{}", readings().replace(" 40 k", " 40 k!"));
    assert!([base, ship].iter().all(|&peer| fleet.text(peer) == whole));
    let losses = fleet.inspect(ship, |inspector| Vec::from_iter(inspector.losses().map(|loss| loss.what.clone())));
    assert_eq!(losses, Some(vec![Lost::Text(readings())]));
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_is_told_of_the_text_that_a_write_off_has_brought_back() {
    let (mut fleet, [base, hut, ship, camp]) = Fleet::with_text([0, 1, 2, 3], "Route is safe. Fog.");
    fleet.seat(base, &[base, hut]);
    fleet.stop(camp);
    // The camp reads of the cut before this has crossed, and nothing of it is left to report.
    fleet.append(ship, &readings());
    fleet.delete(ship, &readings());
    fleet.delete(ship, "Route is safe. ");
    fleet.settle();
    lose_the_cut(&mut fleet, [base, hut, ship, camp]);
    for _ in 0..2 {
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
    }

    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.text(ship), "Route is safe. Fog.");
    let losses = Vec::from_iter(fleet.losses(ship).into_iter().map(|loss| loss.what));
    assert_eq!(losses, [Lost::Undeleted("Route is safe. ".into())]);
    fleet.assert_promises_kept();
}

/// The ship's edit is in its own base and the voter's, and nowhere else.
#[test]
fn a_peer_that_is_damaged_too_is_told_that_a_write_off_may_have_cost_its_edits() {
    let (mut fleet, [base, ship, camp]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.seat(base, &[base]);
    fleet.isolate(&[camp]);
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.append(ship, " 40 kn");
    for _ in 0..40 {
        fleet.append(base, &readings());
        fleet.delete(base, &readings());
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.settle();
    [base, ship].into_iter().for_each(|peer| fleet.stop(peer));
    for peer in [base, ship] {
        assert!(fleet.damage(peer, Harm::FlipBit, &[Region::Slot(Kind::Base.slot(0))]));
        fleet.start(peer);
        fleet.read(peer, Fleet::LOG);
    }
    fleet.heal();
    assert!(fleet.run_until(|fleet| write_offs(fleet, ship) == Some(1) && fleet.is_at_rest()));
    assert_eq!(fleet.text(ship), "wind");
    assert_eq!(Vec::from_iter(fleet.losses(ship).into_iter().map(|loss| loss.what)), [Lost::Unknown]);
    fleet.assert_promises_kept();
}

#[test]
fn nobody_is_told_that_it_holds_a_lost_cut_because_it_has_one_document_of_it() {
    let (mut fleet, [base, hut, camp]) = Fleet::with_text([0, 1, 3], "wind");
    fleet.agree(base, Order::SetVoters(vec![base, hut]));
    fleet.isolate(&[camp]);
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.append(base, &readings());
    fleet.create(base, "ice");
    let ice = fleet.read(base, "ice").unwrap();
    fleet.append_to(base, &ice, &readings());
    fleet.settle();
    fleet.toggle_watch(camp, Fleet::LOG, true);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.text(camp) != "wind");
    fleet.isolate(&[camp]);
    [base, hut].into_iter().for_each(|voter| fleet.restore(voter, &Backup::default()));
    [base, hut].into_iter().for_each(|voter| fleet.start(voter));
    fleet.run_for(Duration::from_secs(1));
    fleet.heal();
    fleet.settle();
    assert_eq!(write_offs(&mut fleet, hut), Some(1));
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_that_can_never_return_gets_the_text_that_was_written_off_as_one_report() {
    for expel in [Order::Retire, Order::Revoke] {
        let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
        fleet.agree(camp, expel(vec![ship]));
        fleet.settle();
        assert_eq!(write_offs(&mut fleet, base), Some(1));

        for _ in 0..2 {
            fleet.start(ship);
            fleet.append(base, " NW");
            fleet.settle();
            let losses = fleet.inspect(ship, |it| Vec::from_iter(it.losses().map(|loss| loss.what.clone())));
            assert!(losses == Some(vec![Lost::Text(readings())]), "{:?} losses", losses.map(|all| all.len()));
            fleet.stop(ship);
        }
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_cut_is_not_given_up_on_the_old_word_of_a_member_that_has_got_it_since() {
    let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
    fleet.agree(base, Order::RestoreCouncil);
    fleet.settle();
    fleet.isolate(&[camp, ship]);
    fleet.start(ship);
    assert!(fleet.run_until(|fleet| fleet.text(camp).contains("40 kn")));
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.settle();
    assert_eq!(write_offs(&mut fleet, base), Some(0));

    fleet.heal();
    fleet.settle();
    assert!(fleet.text(base).contains("40 kn"));
    fleet.assert_promises_kept();
}

#[test]
fn text_that_a_damaged_ship_cannot_show_is_reported_when_it_is_written_off() {
    let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
    for _ in 0..2 {
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
    }
    fleet.flip_a_bit(ship, "wind");
    fleet.start(ship);
    fleet.settle();
    assert_eq!([base, ship].map(|peer| fleet.text(peer)), ["wind"; 2]);
    assert!(fleet.losses(ship).iter().any(|loss| loss.what == Lost::Text(readings())));
}

fn undeleted(fleet: &mut Fleet, peer: usize) -> Vec<String> {
    let losses = fleet.losses(peer).into_iter();
    losses.filter_map(|loss| if let Lost::Undeleted(text) = loss.what { Some(text) } else { None }).collect()
}

/// The ship has seen the delete only in a preview, and is shut before the markers come.
#[test]
fn a_ship_is_told_that_a_write_off_has_undone_a_delete_that_it_had_in_a_preview() {
    let thresholds = Thresholds { limits: Thresholds::USUAL.limits, many_markers: 1 << 20, ..Thresholds::TINY };
    let plan = Plan { thresholds, ..Plan::new(&[0, 1, 3, 4], "Fog. Route is safe.") };
    let (mut fleet, peers @ [base, hut, ship, camp]) = (Fleet::new(plan), [0, 1, 2, 3]);
    fleet.seat(base, &[base, hut]);
    fleet.stop(camp);
    fleet.isolate(&[ship]);
    fleet.stop(ship);
    fleet.start(ship);
    fleet.toggle_watch(ship, Fleet::LOG, true);
    for _ in 0..40 {
        fleet.append(base, " floe");
        fleet.delete(base, " floe");
    }
    fleet.append(base, &readings());
    fleet.delete(base, " Route is safe.");
    fleet.run_for(Duration::from_secs(600));
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.text(ship).contains("Route"));
    assert!(fleet.counts().contains_key("preview"));
    lose_the_cut(&mut fleet, peers);
    for _ in 0..2 {
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
    }

    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.text(ship).replace(&readings(), "…"), "Fog.…", "the readings are put back in its place");
    assert_eq!(undeleted(&mut fleet, ship), [" Route is safe."]);
}

/// Its delete was in no cut, and so is issued again.
#[test]
fn a_removed_ship_is_not_told_that_a_delete_is_undone_which_it_has_yet_to_deliver() {
    for thresholds in [Thresholds { preview_markers: 0, ..Thresholds::USUAL }, Thresholds::USUAL] {
        let plan = Plan { thresholds, ..Plan::new(&[0, 1, 2, 3], "Route is safe. Fog.") };
        let (mut fleet, peers @ [base, hut, ship, camp]) = (Fleet::new(plan), [0, 1, 2, 3]);
        fleet.seat(base, &[base, hut]);
        fleet.isolate(&[ship]);
        fleet.delete(ship, "Route is safe. ");
        fleet.stop(camp);
        fleet.agree(base, Order::Remove(vec![ship]));
        fleet.append(base, &readings());
        fleet.settle();
        lose_the_cut(&mut fleet, peers);
        for _ in 0..2 {
            if write_offs(&mut fleet, camp) == Some(0) {
                fleet.agree(camp, Order::RestoreCouncil);
                fleet.settle();
            }
        }
        fleet.start(ship);
        fleet.settle();
        assert_eq!((write_offs(&mut fleet, ship), fleet.text(ship)), (Some(1), "Fog.".into()));
        assert_eq!(undeleted(&mut fleet, ship), [""; 0]);
    }
}

#[test]
fn an_edit_just_after_a_write_off_is_not_blamed_on_an_old_copy() {
    let text = format!("wind {}", crate::returns::noise(1, 100_000));
    let (mut fleet, [base, hut, ship, depot, camp]) = Fleet::with_text([0, 1, 2, 3, 4], &text);
    fleet.seat(base, &[base, hut]);
    [depot, camp].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.append(base, &readings());
    fleet.settle();
    lose_the_cut(&mut fleet, [base, hut, ship, depot]);
    fleet.start(camp);
    fleet.agree(depot, Order::RestoreCouncil);
    fleet.settle();
    fleet.order(depot, Order::RestoreCouncil);
    fleet.run_to_the_moment(|fleet| write_offs(fleet, camp) == Some(1));
    fleet.isolate(&[camp]);
    assert_eq!(fleet.inspect(camp, |it| it.held() < it.ledger().unwrap().stable().index), Some(true));
    fleet.insert_after(camp, "wind", " NW");
    fleet.heal();
    fleet.settle();
    let causes = Vec::from_iter(fleet.reports(camp).into_iter().map(|report| report.cause));
    assert_eq!(causes, [driftline_protocol::api::Cause::WriteOff]);
}

#[test]
#[should_panic(expected = "it was never removed")]
fn known_issue_a_write_off_withdraws_and_reports_a_members_edit_that_names_nothing_lost() {
    let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
    fleet.isolate(&[ship]);
    fleet.start(ship);
    fleet.insert_after(ship, "wi", "ld wi");
    for _ in 0..2 {
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
    }
    fleet.heal();
    fleet.settle();
    assert!(fleet.text(base).starts_with("wild wind") && write_offs(&mut fleet, base) == Some(1));
    assert!(fleet.reports(ship).is_empty(), "it was never removed");
}
