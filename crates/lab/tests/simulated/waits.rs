//! Whatever waits says for what or whom.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::wait::{Cause, Work};

#[test]
fn a_fleet_at_rest_waits_for_nothing() {
    let (mut fleet, peers) = Fleet::with_text([0, 1, 1], "wind 40 kn");
    fleet.delete(peers[0], "40");
    fleet.settle();
    for peer in peers {
        assert_eq!(fleet.inspect(peer, |inspector| inspector.waits()), Some(Vec::new()));
    }
}

#[test]
fn a_ship_at_sea_and_the_shore_each_say_whom_they_wait_for() {
    let (mut fleet, [base, camp, hut, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.agree(base, Order::SetVoters(vec![base, camp, hut]));
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.delete(base, "40");
    fleet.order(ship, Order::Remove(vec![hut]));
    fleet.settle();
    assert_eq!(fleet.waits(base, Work::Delivery), [(Cause::OutOfContact, vec![ship])]);
    assert_eq!(fleet.waits(base, Work::Cleanup), [(Cause::Silent, vec![ship])]);
    assert_eq!(fleet.waits(ship, Work::Motion), [(Cause::NoQuorum, vec![base, camp, hut])]);
}

#[test]
fn a_newcomer_on_a_cut_off_ship_and_the_ship_both_say_why_nothing_passes() {
    let mut fleet = Fleet::new(Plan { founders: 4, ..Plan::new(&[0, 1, 2, 3, 3], "wind") });
    let [base, ship, newcomer] = [0, 3, 4];
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.join(newcomer, base);
    fleet.settle();
    fleet.heal();
    fleet.isolate(&[ship, newcomer]);
    fleet.settle();
    assert!(fleet.waits(newcomer, Work::Delivery).contains(&(Cause::UnknownToNeighbour, vec![ship])));
    assert!(!fleet.waits(newcomer, Work::Delivery).iter().any(|wait| matches!(wait.0, Cause::CatchingUp { .. })));
    assert!(fleet.waits(ship, Work::Delivery).contains(&(Cause::UnknownNeighbour, vec![newcomer])));
    fleet.assert_promises_kept();
}

#[test]
fn a_restarted_voter_names_the_voter_that_it_must_hear_from() {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    [base, camp, ship].into_iter().for_each(|peer| fleet.stop(peer));
    [base, camp].into_iter().for_each(|peer| fleet.start(peer));
    fleet.delete(base, "40");
    fleet.settle();
    assert_eq!(fleet.waits(base, Work::Cleanup), [(Cause::Unconfirmed, vec![ship])]);
}

#[test]
fn members_whose_answers_the_council_cannot_record_point_to_the_voters() {
    let (mut fleet, [base, camp, hut, ship, sledge]) = Fleet::with_text([0, 1, 2, 3, 4], "wind 40 kn");
    fleet.agree(base, Order::SetVoters(vec![base, camp, hut]));
    fleet.settle();
    fleet.isolate(&[ship, sledge]);
    fleet.delete(base, "40");
    fleet.settle();
    // A majority is in contact, but one of the two has restarted and cannot vote.
    fleet.stop(base);
    fleet.stop(camp);
    fleet.start(camp);
    fleet.heal();
    fleet.settle();
    fleet.check_waits();
    assert!(!fleet.has_failed());
    let names_the_voters = |wait: &(Cause, Vec<usize>)| wait.1 == [camp, hut];
    assert!(fleet.waits(ship, Work::Cleanup).iter().any(names_the_voters));
}
