# A `chown -R` between `init` and the first start stopped the council

- Class: promise
- State: mended
- Found by: an independent tester of the operator's tools
- Cases: `chown_after_init_stops_the_council`
- Test: `a_new_fleet_is_not_taken_for_a_copy_after_a_change_of_permissions` in `crates/daemon/tests/processes/chores.rs`

**How it showed.** The founder said that its data was a copy, and could not invite until `restore-council`.

**Cause.** `init` left the note of a peer that has crashed, after which a changed inode counts as a copy.

**Fix.** It notes a clean stop.

**Cost.** None.

**Independent reading.** By reading alone: the note names each file's birth, so a copy of a new folder is still a copy. Nothing was found.
