# `rm` of several names took each for what it meant after the one before had gone

- Class: wrong
- State: mended
- Found by: an independent reader of the cures
- Test: `a_name_that_a_collision_passes_on_misleads_neither_a_retry_nor_rm` in `crates/daemon/tests/processes/names.rs`

**How it showed.** On real peers, `rm plan "plan (2)"` said that there was no `plan (2)`, and left it as `plan`. With a `plan (3)`, that would have been deleted in its place.

**Cause.** Deleting the first of several namesakes passes each name on to the next.

**Fix.** `rm` looks all its names up first, and deletes by identity.
