# The checker misses characters that their author deleted after a document had lost its name

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_document_that_has_lost_its_name_is_handed_back_without_what_was_deleted_unanswered` in `rigs/lab/tests/simulated/damage.rs`

**How it showed.** Seed 2879991903 at 4dcb0fb. A peer saved an insert that had not left it, and the record of the document's name was damaged. It then deleted four of those characters, and was killed.
The checker finds the insert neither in the text nor whole in a loss.

**Cause.** The checker's. The peer was killed between the write of its delete and the sync. Its next start read the delete, but the checker looked at the disk as a power cut would have left it.
The loss has all but the four deleted characters, so nothing is lost.

**Fix.** It looks at the disk as the start finds it.

**Cost.** None.

**Independent reading.** The trace of the seed [bears this out](../changed-checks/rivals.md).
