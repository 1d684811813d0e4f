# A peer that had been mended never offered its copy to a damaged leader

- Class: hang
- State: mended
- Found by: an independent tester of the disk fixes, in the simulator
- Cases: none
- Test: `a_peer_that_a_remnant_has_mended_offers_its_own_to_a_damaged_leader` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** The only voter had a hole in its journal, and its neighbour, which was a checkpoint behind, a damaged base. A third peer mended the neighbour.
The voter stayed damaged and cleanup waited, until one of them started again.

**Cause.** A remnant is offered once for each level. The neighbour's turn had come while its own base was damaged, so nothing was sent, and its mending raised no level.

**Fix.** An offer that was made while damaged is made again once the document is sound.

**Cost.** None.

**Independent reading.** Only read. Nothing was found.
