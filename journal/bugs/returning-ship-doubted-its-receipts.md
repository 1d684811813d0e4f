# A sound ship took its own carried edits for a sign of a lost disk

- Class: promise
- State: mended
- Found by: the fuzzer, in 2 of 4,000 seeds, once such a sign could lead to a report
- Cases: none
- Test: `a_sound_ship_that_comes_home_document_by_document_is_in_no_doubt` in `rigs/lab/tests/simulated/retries.rs`

**How it showed.** A removed peer returned after a shipmate had carried its edits. For a day it then answered with `maybe_saved_before`, and it reported an edit as `maybe-doubled`.

**Cause.** It let each edit go when that document's base came. Until it held the whole checkpoint, those ids were in the ledger's cut, and neither among those that it held nor stranded.

**Fix.** Ids are no such sign if the peer has their receipt, or a base whose cut has them.
