# After a give-up and a restart, a sound peer doubted its disk

- Class: wrong
- State: mended
- Found by: the fuzzer, seed 910211 at 80612226 and seed 598 at 967b05d3
- Cases: none
- Test: `a_disk_is_not_in_doubt_because_its_last_seal_went_with_a_document_that_was_given_up` in `rigs/lab/tests/simulated/retries.rs`

**How it showed.** A retired peer refused edits with "cannot say whether an earlier try was saved". A revoked one reported that an edit may stand twice. Neither had lost anything.

**Cause.** A give-up deletes a document's journal, and that of its seals. Changes beyond the held checkpoint are then known only by their receipts, and a seal has none. At the next start the ledger had ids of the peer's own that it knew nothing of, which is the sign of an old disk.
Seed 598 is traced to that. Seed 910211 had the same signs, and was not replayed.

**Fix.** A give-up notes all of the peer's own ids that it takes beyond the held checkpoint. Before, it noted only those with receipts, and stranded seals.
