//! A broken laptop is retired, and a stolen one is revoked. Neither returns, and only the thief's edits are dropped.

use driftline_lab::fleet::{Crash, Fleet};
use driftline_lab::host::Order;

/// Three voters ashore, a vessel with two laptops, and a camp that may fall silent.
fn fleet_with_a_vessel(text: &str) -> (Fleet, [usize; 4]) {
    let (mut fleet, [base, _, _, ship, mate, camp]) = Fleet::with_text([0, 1, 2, 3, 3, 4], text);
    fleet.agree(base, Order::SetVoters(vec![0, 1, 2]));
    fleet.settle();
    (fleet, [base, ship, mate, camp])
}

#[test]
fn a_retired_laptops_log_is_carried_home() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Soundings.");
    fleet.settle();
    fleet.crash(ship, Crash::PowerLoss);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Soundings.");
    fleet.assert_promises_kept();
}
