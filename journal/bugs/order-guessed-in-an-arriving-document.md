# A sound peer called its order a guess, in a document that it had not shown yet

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 681141084, 907886072 and 572439727
- Test: `changes_that_die_before_their_document_has_arrived_leave_no_guess_of_its_order`

**Cause.** Changes of a joined folder came ahead of their base, and died. They were stranded with no old copy. When the base had come the document no longer counted as arriving, and
its first old copy then replaced one that could not be read, which is the sign of damage.

**Fix.** A document is arriving until it can be read.
