# The part of a repair stayed on the disk after another neighbour had mended the document

- Class: promise
- State: mended
- Found by: an independent tester of the fixes to transfers
- Cases: none
- Test: `the_part_of_a_repair_goes_once_another_neighbour_has_mended_the_document` in `rigs/lab/tests/simulated/transfers.rs`

**How it showed.** In the simulator, a damaged laptop got half of a base from the shore, and then all of it from a shipmate. The half stayed, and every subscription named it.

**Cause.** Such a part went only once the document had a later base, which one that nobody edits never gets.

**Fix.** It goes as any other does, once the document is sound and holds its checkpoint. Each start finds the damage again before that is asked.

**Cost.** None. The shore still keeps its copy of that base until the laptop next subscribes to it, or is retired: nothing else tells it of the repair, and to drop it sooner
would starve a ship that calls two hubs in turn. It keeps eight at most for one peer.

**Independent reading.** Only read. Nothing was found.
