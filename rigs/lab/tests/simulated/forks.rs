//! Stories of a fleet with two histories.

use crate::newcomers::invite_beyond_proof;
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::ledger::Policy;
use driftline_protocol::wait::{Cause, Work};
use std::time::Duration;

/// Those that this peer's status names as being on another side.
fn named_by(fleet: &mut Fleet, peer: usize) -> Vec<usize> {
    let waits = fleet.waits(peer, Work::Delivery).into_iter();
    waits.filter(|(cause, _)| *cause == Cause::Fork).flat_map(|(_, whom)| whom).collect()
}

fn set_policy(fleet: &mut Fleet, days: u64) {
    let warn_after = Duration::from_secs(days * 86_400);
    fleet.agree(0, Order::SetPolicy(Policy { warn_after, ..Policy::NEVER_REMOVE }));
}

#[test]
fn histories_that_differ_only_in_a_setting_are_told_apart_whichever_is_longer() {
    for (before, after) in [(1, 9), (9, 1), (4, 5)] {
        let (mut fleet, peers @ [.., laptop]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
        fleet.seat(0, &[0, 1, 2]);
        let monday = peers.map(|peer| fleet.backup(peer));
        (0..before).for_each(|_| set_policy(&mut fleet, 3));
        fleet.settle();
        let friday = fleet.backup(laptop);

        peers.into_iter().for_each(|peer| fleet.restore(peer, &monday[peer]));
        peers.into_iter().for_each(|peer| fleet.start(peer));
        (0..after).for_each(|_| set_policy(&mut fleet, 4));
        fleet.settle();
        fleet.restore_copy(laptop, &friday);
        fleet.start(laptop);
        fleet.settle();
        assert_eq!(named_by(&mut fleet, 0), [laptop], "{before} and {after} entries");
        assert!(named_by(&mut fleet, laptop).contains(&0), "{before} and {after} entries");

        fleet.restore_copy(laptop, &monday[laptop]);
        fleet.start(laptop);
        fleet.settle();
        assert!(peers.into_iter().all(|peer| named_by(&mut fleet, peer).is_empty()), "an older backup ends it");
    }
}

/// Two operators, out of contact, who have each restored the council.
fn two_councils() -> (Fleet, [usize; 2]) {
    let (mut fleet, peers) = Fleet::with_text([0, 1], "wind 40 kn");
    fleet.settle();
    fleet.isolate(&[0]);
    peers.into_iter().for_each(|peer| fleet.agree(peer, Order::RestoreCouncil));
    (fleet, peers)
}

/// The checker judges one history, so these stories end without it.
fn meet(fleet: &mut Fleet) {
    fleet.peers().for_each(|peer| fleet.stop(peer));
    fleet.heal();
    fleet.peers().for_each(|peer| fleet.start(peer));
    fleet.settle();
}

#[test]
fn two_sides_that_have_removed_each_other_both_name_the_fork() {
    let (mut fleet, [base, ship]) = two_councils();
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.agree(ship, Order::Remove(vec![base]));
    meet(&mut fleet);
    assert_eq!([base, ship].map(|peer| named_by(&mut fleet, peer)), [[ship], [base]]);
}

#[test]
fn a_side_that_has_retired_the_other_names_the_fork_for_as_long_as_that_one_runs() {
    for retirer in [0, 1] {
        let (mut fleet, _) = two_councils();
        let retired = 1 - retirer;
        fleet.agree(retirer, Order::Retire(vec![retired]));
        meet(&mut fleet);
        fleet.run_for(Duration::from_secs(7200));
        assert_eq!([retirer, retired].map(|peer| named_by(&mut fleet, peer)), [[retired], [retirer]]);
        fleet.stop(retired);
        fleet.run_for(Duration::from_secs(3700));
        assert_eq!(named_by(&mut fleet, retirer), [0; 0]);
    }
}

#[test]
fn a_member_names_the_fork_when_a_founder_that_has_forgotten_it_goes_on_alone() {
    let mut fleet = Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1, 0, 0, 0, 0, 0], "wind") });
    let [base, ship] = [0, 1];
    fleet.settle();
    let backup = fleet.backup(base);
    invite_beyond_proof(&mut fleet, &[ship], base);
    fleet.start(ship);
    fleet.settle();
    fleet.restore_folder(base, &backup);
    fleet.start(base);
    fleet.settle();
    fleet.agree(base, Order::RestoreCouncil);
    fleet.settle();
    assert_eq!(named_by(&mut fleet, ship), [base]);
}

/// Two restorations leap further than any one, so only the ship can tell. It must hear where the founder's ledger now ends.
#[test]
fn a_member_with_the_longer_ledger_names_the_fork_when_a_founder_that_has_forgotten_it_goes_on_alone() {
    let mut fleet = Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1, 0, 0, 0, 0, 0], "wind") });
    let [base, ship] = [0, 1];
    fleet.settle();
    let backup = fleet.backup(base);
    for _ in 0..2 {
        let copy = fleet.backup(base);
        fleet.restore_copy(base, &copy);
        fleet.start(base);
        fleet.agree(base, Order::RestoreCouncil);
        fleet.settle();
    }
    invite_beyond_proof(&mut fleet, &[ship], base);
    fleet.start(ship);
    fleet.settle();
    fleet.restore_folder(base, &backup);
    fleet.start(base);
    fleet.settle();
    fleet.agree(base, Order::RestoreCouncil);
    fleet.settle();
    assert_eq!(named_by(&mut fleet, ship), [base]);
}

#[test]
fn stations_that_are_shut_out_by_a_restoration_go_on_syncing_with_each_other() {
    let (mut fleet, [operator, a, b, c, x, y, north, south]) = Fleet::with_text([0, 1, 2, 3, 4, 5, 6, 7], "wind");
    fleet.seat(operator, &[a, b, c]);
    [operator, x, y].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.append(a, " 40 kn");
    fleet.settle();
    [a, b, c, north, south].into_iter().for_each(|peer| fleet.stop(peer));
    [operator, x, y].into_iter().for_each(|peer| fleet.start(peer));
    fleet.agree(operator, Order::RestoreCouncil);
    fleet.agree(operator, Order::Retire(vec![a, b, c]));
    [north, south].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    fleet.append(south, ", fire");
    fleet.append(x, " NW");
    fleet.run_for(Duration::from_secs(10));
    assert_eq!([north, y].map(|peer| fleet.text(peer)), ["wind 40 kn, fire", "wind NW"]);
}

/// The fleet's rollback leaves no trace, so no restoration tells the two histories apart.
#[test]
fn one_laptops_newer_backup_takes_no_edit_away_and_is_named_whichever_ledger_is_longer() {
    let write = |fleet: &mut Fleet, peer, text, times| {
        for _ in 0..times {
            fleet.append(peer, text);
            fleet.settle();
        }
    };
    for (before, after) in [(12, 1), (1, 12)] {
        let (mut fleet, peers @ [base, .., laptop]) = Fleet::with_text([0, 1, 2, 3], "Torque:");
        fleet.seat(base, &[0, 1, 2]);
        let monday = peers.map(|peer| fleet.backup(peer));
        // Both histories begin with a start, and so would go through the same terms if those were only counted.
        peers.into_iter().for_each(|peer| fleet.stop(peer));
        peers.into_iter().for_each(|peer| fleet.start(peer));
        write(&mut fleet, laptop, " 140", before);
        let friday = fleet.backup(laptop);

        peers.into_iter().for_each(|peer| fleet.restore(peer, &monday[peer]));
        peers.into_iter().for_each(|peer| fleet.start(peer));
        write(&mut fleet, base, " 120", after);
        fleet.restore_copy(laptop, &friday);
        fleet.start(laptop);
        fleet.settle();
        let texts = [base, laptop].map(|peer| fleet.inspect(peer, |it| it.peek(Fleet::LOG).unwrap()).unwrap());
        assert_eq!(texts, [" 120".repeat(after), " 140".repeat(before)].map(|text| format!("Torque:{text}")));
        assert_eq!(named_by(&mut fleet, base), [laptop]);
        assert!(named_by(&mut fleet, laptop).contains(&base));
    }
}
