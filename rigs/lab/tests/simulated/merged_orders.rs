//! The order that comes of merging two old copies.

use crate::reports::remove_and_outrun;
use driftline_lab::fleet::Fleet;

/// The mate's order prevails, and by itself it would put its ice before the fog. But it has never shown the fog.
#[test]
fn an_old_copy_that_is_behind_takes_a_shipmates_order_among_text_that_it_lacks() {
    for site in [3, 5] {
        let (mut fleet, [base, _, voter, mate, ship, camp]) = Fleet::with_text([0, 1, 2, 3, site, 4], "Day 1.");
        fleet.seat(base, &[0, 1, 2]);
        fleet.isolate(&[ship, mate]);
        fleet.append(mate, " Ice.");
        fleet.splice(base, 0..0, "Petrel. ");
        fleet.append(base, " Fog.");
        fleet.settle();
        fleet.isolate(&[mate]);
        fleet.isolate(&[camp]);
        fleet.connect(&[ship, camp]);
        remove_and_outrun(&mut fleet, &[ship, mate, camp]);

        fleet.isolate(&[ship]);
        fleet.isolate(&[voter]);
        fleet.connect(&[voter, ship]);
        fleet.settle();
        fleet.isolate(&[ship]);
        fleet.insert_after(ship, "Fog.", " Hail.");
        fleet.settle();
        let text = "Log. Petrel. Day 1. Fog. Hail. Ice.";
        assert_eq!([fleet.text(ship), fleet.text(mate)], [text, "Day 1. Ice."]);

        fleet.connect(&[ship, mate]);
        fleet.settle();
        assert_eq!([fleet.text(ship), fleet.text(mate)], [text; 2]);
        assert_eq!(fleet.counts().get("new order shown"), None);

        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), text);
        fleet.assert_promises_kept();
    }
}
