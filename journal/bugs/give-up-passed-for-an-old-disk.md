# A give-up made a sound peer doubt its receipts

- Class: promise
- State: mended
- Found by: the fuzzer with folders, in seed 2832099061
- Test: `a_give_up_of_carried_seals_is_no_sign_of_an_old_disk` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A peer that had never lost a disk reported that an edit might stand twice. For a day it would also answer "in doubt" for "not saved".

**Cause.** A shipmate had carried its seals into a cut, and it had them only as stranded changes. The give-up dropped those. Seals have no receipts, so the cut now had ids of its own that it knew nothing of, as an old disk would.

**Fix.** It remembers those ids with the edits that were given up.
