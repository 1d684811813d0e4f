# A write-off took a folder that was arriving for a damaged one

- Class: promise
- State: mended
- Found by: the fuzzer with folders, in seeds 2604729081, 328831493, 1366516862 and 681141084
- Test: `a_write_off_in_a_folder_that_is_arriving_again_is_reported_as_in_a_dropped_one` in `rigs/lab/tests/simulated/folders.rs`

**How it showed.** A sound peer reported old edits with only part of their text, named one as lost to damage, or called its order a guess.

**Cause.** An arriving document waits for its base as a damaged one does. The reports of a write-off, and the comparison of orders, took it for one.

**Fix.** It is treated as a dropped one: the peer reports an unnamed loss, and gives no notice of an order that it never showed. The test covers the reports, and not the notice.

**Not chosen.** The named loss was true in the test, and could have stayed. But what a peer reports would then depend on whether it had asked for the folder a moment before or after.
