# An old erasure ran again, and a new one missed a stranded secret

- Class: lost
- State: mended
- Found by: independent tests of documents, of the operator's tools and of the store
- Test: `a_kill_does_not_repeat_an_erasure_and_a_wipe_just_after_one_can_be_undone`, `a_removed_ship_keeps_its_voyage_through_a_restore_and_its_erased_secret_reaches_no_history`, `an_old_history_reads_the_same_and_its_finished_erasure_takes_nothing_more`

**How it showed.** One kill, one flipped bit, or a removed ship's restart wiped all history since an erasure. A wipe just after an erasure could not be undone. A password that was erased on a removed ship reached every history. Emptying the trash left the history from before a give-up.

**Cause.** An order meant "forget all up to now", and whether it was done was worked out anew at each start.

**Fix.** An order names the edits that its author had, stranded ones too, and covers the documents that its own has succeeded. Every chapter names the orders that its history has obeyed.
