# `join --find-again` failed if `contacts.json` was missing

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: none
- Test: `a_member_with_no_contacts_is_given_some_of_its_own_fleet` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** The command that gives a member contacts could not read the file, and stopped.

**Cause.** It took the file for granted, though a start does not.

**Fix.** It begins with none, or with the spare if the file is damaged. The spare still tells it to refuse another fleet's ticket.

**Cost.** None.

**Independent reading.** A real peer with neither contacts nor data refused another fleet's ticket, also after a start in between, and caught up with its own fleet's. Nothing was found.
