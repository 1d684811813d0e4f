# A returned laptop that could not catch up did not show the shore's edits that its shipmate brought

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `an_old_copy_that_cannot_catch_up_shows_what_a_shipmate_had_from_the_shore` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `APART` in voyage 7311379. A laptop was admitted and cut off again. Its mate had one more edit from the shore, and passed it on, but the laptop did not show it for as long as the outage lasted.

**Cause.** An old copy was refreshed only once its document had caught up with the stable checkpoint.

**Fix.** Any whole document's old copy is refreshed, as it already was by a merge.

**Cost.** None.
