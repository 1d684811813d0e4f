# A guest got no more edits once its ship had heard of its removal

- Class: promise
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `the_guest_of_a_removed_crew_goes_on_reading` in `rigs/lab/tests/simulated/vouching.rs`

**Cause.** A removed peer is no part of the tree. It kept no child but its crew, answered no stranger, and a guest took nothing from it.

**Fix.** For as long as a peer keeps tickets of its own, it takes their holders as children, removed or not. A guest takes its inviter for a parent in any case, and looks for it if they share a site.

**Cost.** A guest goes by the ledger's stable checkpoint, and so its host must too, as beside any member. If cleanup has passed the crew, their edits are then stranded before their return, and travel as old copies.
A removed operator still makes no new ticket.
