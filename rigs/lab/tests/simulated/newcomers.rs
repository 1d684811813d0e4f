//! Members that meet a ship which has not heard of them.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::ledger::Standing;

/// Has the newcomers invited through so many operators that their credentials do not reach back to `base`. Those are the
/// fleet's last five peers, and are retired again.
pub fn invite_beyond_proof(fleet: &mut Fleet, newcomers: &[usize], base: usize) {
    let between = Vec::from_iter(fleet.peers().end - 5..fleet.peers().end);
    let last = between.iter().fold(base, |via, &next| {
        fleet.join(next, via);
        next
    });
    newcomers.iter().for_each(|&peer| fleet.agree(last, Order::Invite(peer)));
    fleet.agree(base, Order::Retire(between.clone()));
    between.into_iter().for_each(|peer| fleet.stop(peer));
    fleet.settle();
}

fn deliver_to_each_other(fleet: &mut Fleet, peers: &[usize]) -> bool {
    peers.iter().for_each(|&peer| fleet.append(peer, &format!(" From {peer}.")));
    let has_all = |text: String| peers.iter().all(|peer| text.contains(&format!("From {peer}.")));
    fleet.run_until(|fleet| peers.iter().all(|&peer| has_all(fleet.text(peer))))
}

#[test]
fn a_newcomer_and_a_ship_that_has_not_heard_of_it_deliver_to_each_other() {
    for (seed, site) in (0..8).zip([3, 4].into_iter().cycle()) {
        let mut fleet = Fleet::new(Plan { seed, founders: 5, ..Plan::new(&[0, 1, 2, 3, 3, site], "wind") });
        let [base, ship, mate, newcomer] = [0, 3, 4, 5];
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        fleet.join(newcomer, base);
        fleet.settle();
        fleet.heal();
        fleet.isolate(&[ship, mate, newcomer]);
        assert!(deliver_to_each_other(&mut fleet, &[ship, mate, newcomer]), "seed {seed}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_ship_whose_contacts_were_all_replaced_comes_home() {
    // It may have been removed meanwhile, and may know that.
    for (is_removed, knows) in [(false, false), (true, false), (true, true)] {
        let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 0, 0], "wind") });
        let [founder, ship, heir, last] = [0, 1, 2, 3];
        fleet.seat(founder, &[founder]);
        if !knows {
            fleet.isolate(&[ship]);
        }
        if is_removed {
            fleet.order(founder, Order::Remove(vec![ship]));
            let reader = if knows { ship } else { founder };
            fleet.run_to_the_moment(|fleet| fleet.standing(reader, ship) == Some(Standing::Removed));
            fleet.isolate(&[ship]);
        }
        for (old, new) in [(founder, heir), (heir, last)] {
            fleet.join(new, old);
            fleet.seat(new, &[new]);
            fleet.agree(new, Order::Retire(vec![old]));
            fleet.stop(old);
        }
        assert_eq!(fleet.standing(last, ship) == Some(Standing::Removed), is_removed);
        fleet.heal();
        assert!(deliver_to_each_other(&mut fleet, &[ship, last]), "removed: {is_removed}, and knows: {knows}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_ship_comes_home_though_a_newcomer_has_expelled_the_only_voter_that_it_knows() {
    for (expel, is_removed) in [Order::Retire, Order::Revoke].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "wind") });
        let [founder, ship, heir] = [0, 1, 2];
        fleet.seat(founder, &[founder]);
        fleet.isolate(&[ship]);
        fleet.append(ship, " 40 kn");
        if is_removed {
            fleet.agree(founder, Order::Remove(vec![ship]));
        }
        fleet.join(heir, founder);
        fleet.agree(heir, expel(vec![founder]));
        fleet.settle();
        fleet.heal();
        assert!(fleet.run_until(|fleet| fleet.text(heir) == "wind 40 kn"), "{:?}", expel(vec![founder]));
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_founder_that_is_put_back_to_before_anyone_joined_is_found_by_its_fleet() {
    let mut fleet = Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1], "wind") });
    let [base, ship] = [0, 1];
    fleet.settle();
    let backup = fleet.backup(base);
    fleet.join(ship, base);
    fleet.settle();
    fleet.restore_folder(base, &backup);
    fleet.start(base);
    assert!(fleet.run_until(|fleet| fleet.standing(base, ship).is_some()), "it never hears of the ship");
    fleet.settle();
    assert!(deliver_to_each_other(&mut fleet, &[base, ship]));
    fleet.assert_promises_kept();
}

#[test]
#[should_panic(expected = "its ticket has days to run")]
fn known_issue_a_leaders_clock_that_is_far_ahead_for_a_moment_ends_open_tickets() {
    let (mut fleet, [base, newcomer]) = (Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1], "wind") }), [0, 1]);
    fleet.agree(base, Order::Invite(newcomer));
    for off_by_days in [400, 0] {
        fleet.set_clock(base, off_by_days * 86_400);
        fleet.append(base, ".");
        fleet.settle();
    }
    fleet.start(newcomer);
    assert!(fleet.run_until(|fleet| fleet.standing(base, newcomer).is_some()), "its ticket has days to run");
}
