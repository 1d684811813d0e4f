# A peer that had lost its ledger gave a document up again, with the edits made since

- Class: lost
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_peer_that_has_lost_its_ledger_does_not_give_a_document_up_a_second_time` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** The fuzzer found it once it gave documents up. Damage took a peer's ledger, and it read an old give-up again. A sound edit to the new
text became a report, and never reached the others.

**Cause.** Only a base from after the give-up showed that it had been heeded, and a new text may have none yet.

**Fix.** Each document's metadata says where it was last given up.

**Cost.** A new field on disk.

**Independent reading.** Read, and a commit was lost on a ship just before a give-up and just after it. Every sound edit was in the text or in a report.
