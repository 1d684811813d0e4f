# A line that one person moved and another deleted came back unmarked

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_line_that_one_moves_and_another_deletes_is_a_conflict` in `rigs/lab/tests/simulated/conflicts/sides.rs`

**How it showed.** Ada moved a step while Bo deleted it. Everyone had it back, with no conflict.

**Cause.** A move is a delete and an insert, and two equal deletes break no seal.

**Fix.** An author keeps a checksum of each whole line that it deletes. It disputes such a line if that stands once, and either a rival has added it, or it has added it itself and a rival has deleted the same place (`seals/moves.rs`).

**Cost.** About 16 bytes on the author's disk for each deleted line, for 30 days. We first kept the text itself, which would have left deleted secrets there. It does not see a line under 12 characters, one that was deleted key by key, or a delete of over 5,000.
