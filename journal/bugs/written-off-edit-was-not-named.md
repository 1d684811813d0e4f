# A damaged member was not told which of its edits a write-off had taken, and answered their retries with "saved"

- Class: wrong
- State: mended
- Found by: an independent tester of the disk fixes, in the simulator
- Cases: `write_off_on_a_damaged_member`
- Test: `a_peer_whose_base_is_damaged_reports_what_a_write_off_takes_from_it` and `the_retry_of_an_edit_that_was_written_off_is_not_called_saved` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** The only voter and a member had compacted the member's edit, and each then lost its base. A ship had an older copy, from which the document was
pieced together. The edit was gone, which cannot be helped. But its author had [no loss at all](write-off-went-unreported.md), which the case shows on real peers. It had no text to be given back, and kept the edit's receipt.

**Cause.** Only the leader held its receipts against the write-off.

**Fix.** A damaged peer names each of its own edits that the new base is sure to lack. A retry of that takes effect.

**Cost.** None.

**What cannot be named.** Nothing shows that an edit is missing if a later one of its stream is there, or any at all once the base has crossed as a delta, or if the base has been purged past it. Such an edit has only the loss of kind `unknown`, and [its retry is refused as in doubt](write-off-went-unreported.md).

**Independent reading.** In the simulator, with deletes that had come home. One could be [named and also done again](retry-of-a-delete-that-was-done-again.md), which is mended.
