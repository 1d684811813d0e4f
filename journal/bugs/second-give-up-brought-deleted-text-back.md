# A second `give-up` brought back text that had been deleted since the first

- Class: wrong
- State: mended
- Found by: an independent tester of the fix for late give-ups
- Cases: `giving_up.py second_give_up_brings_deleted_text_back`
- Test: `a_give_up_that_is_run_again_does_not_bring_back_text_that_was_deleted_since` in `crates/daemon/tests/processes/losses.rs`

**How it showed.** On real peers at 38578867, a give-up ended well, and a colleague then deleted all of the text. The same command succeeded on that sound document, and the text was back everywhere.

**Cause.** An empty document was taken for [a give-up that was cut short](late-give-up-leaves-it-empty.md).

**Fix.** Its clock must be zero. Any insert raises that, and it outlasts deletes and cleanup.

**Cost.** If somebody has typed in the empty document and deleted that again, the text must be copied from `driftline losses`.

**Independent reading.** On real peers, nothing came back from a backup that was taken before the text was put back, after that had been deleted and cleaned up. A camp that returned with an older edit did not keep a second run from finishing.
