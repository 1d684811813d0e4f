//! When edits are withdrawn, what users have deleted stays away, and what they have seen stays in sight.

use crate::reports::{call_ashore, fleet_with_a_vessel};
use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_text::Splice;

#[test]
fn a_saved_delete_stays_though_a_revoked_peer_had_deleted_the_same_a_moment_before() {
    let (mut fleet, [base, ship, thief, _]) = fleet_with_a_vessel("ab1234cdEF");
    fleet.isolate(&[ship, thief]);
    let read = fleet.read(ship, Fleet::LOG).unwrap();
    fleet.delete(thief, "F");
    fleet.delete(thief, "b1234c");
    assert!(fleet.run_until(|fleet| fleet.text(ship) == "adE"));
    assert!(fleet.edit_from(ship, &read, Splice { position: 2, deleted: 4, inserted: "".into() }));
    fleet.isolate(&[thief]);
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    call_ashore(&mut fleet, ship);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "abcdEF");
    fleet.assert_promises_kept();
}
