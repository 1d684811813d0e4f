# A resumed base could come without its stubs, and a retry then took effect twice

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_resumed_base_brings_the_stubs_that_its_first_try_had_left_for_last` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** In the simulator, an emptied ship got its document in two contacts. A retry of an append from before the loss was then saved again.

**Cause.** Many stubs follow a base's bytes, and few go ahead. A resumed base sent none ahead, though its first try, or another sender's, may have left them for last.

**Fix.** Whichever are not among its bytes go ahead of each try (`Feed::stubs_ahead`).

**Cost.** Up to 250 stubs, some 2.5 kB, cross again with each contact.

**Independent reading.** Read, and given its test, which fails without the fix. Nothing was found.

Fuzz seed 2390135830 failed for this at 9b56c233. There the first part came from another site and the rest from a shipmate, as in `a_base_that_a_shipmate_completes_brings_its_stubs`, which fails without the fix too.
