# An edit that a write-off had kept became `absent` once its text was deleted

- Class: wrong
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `an_edit_that_a_write_off_has_kept_is_neither_absent_nor_in_doubt_once_its_text_is_deleted` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** A write-off covered an edit, and kept it. A colleague deleted its text later. The edit's report turned to `absent`, and its retry was in doubt (R5, A1). Its author might have entered the text again.

**Cause.** Both asked the present text whether the edit was there.

**Fix.** A peer looks once, when it comes to hold the write-off's checkpoint, and records which of its characters are there, live or deleted (`reports/kept.rs`). Cleanup waits for its acknowledgement, so no later delete has been purged by then.

**Cost.** One more slot, which needs no conversion, and one load of each document that has such a report or has lost text.

**Not chosen.** The leader could publish what it has kept. It knows that only after the decision, and the list can be as long as the edits were many.
So a retry whose receipt went with a disk can still be in doubt, and a peer that was removed at the time has no proof for text that was deleted and purged before its return.

**Wrong guesses.** The fuzzer found two, kept as `kept-edit-*` in `rigs/lab/histories`. A document's base can come before the checkpoint is held, and its report was `absent` meanwhile. And the proof overrode the `unchecked` of a dropped folder.
