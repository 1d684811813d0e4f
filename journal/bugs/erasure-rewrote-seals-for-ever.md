# After an erasure, a peer rewrote its seals without end

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz`, from seed 2701300000, before 3e0c48a2 was released
- Cases: none
- Test: `an_erasure_replaces_a_seal_that_is_too_long_for_one_change_to_delete`

**How it showed.** Eight threads finished 43 seeds in six minutes. A profile had them in `Traces::work_on`.

**Cause.** A change counts 24 bytes for each character that it deletes, so a seal can be short enough to write and too long to delete. Its clean copy was added, its own removal was refused, and at the next checkpoint it was copied again.
The erased text stayed in it, and nothing else could remove it either. That takes a line of 59 characters with the fuzzer's limits, and of 11 million with a real peer's.

**Fix.** Such a line is deleted in several changes, from its end, so that no part of it reads as a seal (`hidden::remove_in_parts`).

**What failed.** Rewriting the seals only once ended the loop, but left the text. Our guess that a wording was being published again was wrong.
