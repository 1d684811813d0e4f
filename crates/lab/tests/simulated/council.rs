//! Stories of a council of one, and of peers that come and go around it.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::ledger::Standing;

#[test]
fn a_removed_peer_passes_the_roster_to_one_that_knows_nobody_else() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "wind") });
    let [ship, base, camp] = [0, 1, 2];
    fleet.order(base, Order::Remove(vec![ship]));
    fleet.run_to_the_moment(|fleet| fleet.standing(ship, ship) == Some(Standing::Removed));
    fleet.cut(base, ship);
    fleet.settle();
    fleet.stop(ship);
    assert_eq!(fleet.standing(base, ship), Some(Standing::Member), "it is readmitted, and never hears of it");

    fleet.join(camp, base);
    fleet.settle();
    fleet.order(camp, Order::Remove(vec![base]));
    fleet.run_to_the_moment(|fleet| fleet.standing(base, base) == Some(Standing::Removed));
    fleet.stop(camp);
    fleet.start(camp);
    assert_eq!(fleet.voters(camp), Some(vec![camp]), "and as the only voter, it waits to hear from the ship");

    fleet.start(ship);
    fleet.append(ship, " 40 kn");
    fleet.assert_promises_kept();
}
