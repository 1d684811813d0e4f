# `join --find-again` ignored the ticket's address for a member that it knew

- Class: hang
- State: mended
- Found by: a tester of the operator's tools
- Cases: none
- Test: `a_ticket_to_find_the_fleet_again_gives_a_known_member_its_new_address` in `crates/daemon/tests/processes/mistakes.rs`

**How it showed.** The shore had moved. With a fresh ticket the ship went on dialling only the old addresses.

**Cause.** The old contact came after the ticket's, and the later counts.

**Fix.** The ticket's takes its place. Where a contact and the roster differ, the addresses of both are tried.

**Cost.** None.

**Independent reading.** Read: the contact's and the roster's addresses are both tried, whichever is newer.
