# A retry of a saved edit got 503 while its damaged peer joined again

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `the_retry_of_an_edit_that_went_with_its_documents_name_waits_and_then_takes_effect_once` in `rigs/lab/tests/simulated/damage.rs`

**How it showed.** Seed 2879969920, at 9b56c23 and 4dcb0fb. Blobs vanished from a running peer, which then saved an edit and was killed. It started with a nameless document, and joined again. The retry was answered `joining`, and not as saved.

**Cause.** The checker's. The edit had gone with its document's name, and its text was handed back, so "saved" would have been false. The checker had not seen the name go: the disk had lost its head before,
so only a log had the name, and it counted none of those.

**Fix.** After a blow that takes blobs or commits from a running peer, it looks for nameless changes at the next start, and demands them back. The test also shows that a later retry takes effect once.

**Cost.** None.

**Independent reading.** The trace of the seed [bears this out](../changed-checks/rivals.md).
