# A document that had been given up stayed damaged for good

- Class: promise
- State: mended
- Found by: `fuzz --bad-disks --folders`, seed 2093100742, just before ed3da832
- Test: `a_document_that_was_given_up_needs_no_neighbour_after_damage` in `rigs/lab/tests/simulated/giving_up.rs`

**How it showed.** Blobs vanished on the only peer with some folder. Its status named a damaged document ever after, and `give-up` did not help.

**Cause.** Such a start doubts every document, closed ones too, and waits for a neighbour's base. A give-up of a closed document goes to its successor.

**Mended.** A reading of the ledger leaves every closed document empty and sound. Nobody need send what is known to be empty.
