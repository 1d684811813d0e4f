# After a give-up, markers stayed in other documents of an idle fleet, and status did not say why

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `markers_go_when_a_give_up_takes_back_the_only_uncut_edit` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** A fuzz seed: two peers kept a stable marker for twenty minutes, until the next checkpoint, and listed no wait for cleanup.

**Cause.** While some edit is not stable, a few markers wait on disk for company. The work is listed again after each checkpoint. But a give-up withdrew that edit, and no checkpoint followed.

**Fix.** It is also listed again when a reading of the ledger leaves a busy peer with nothing that is not stable (`cleanup/compaction.rs`).

**Cost.** None.

**Independent reading.** Read. It only brings a review forward, and discards nothing by itself. Nothing was found.
