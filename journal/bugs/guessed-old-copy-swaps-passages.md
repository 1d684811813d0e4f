# After damage to an old copy, passages at one place stand in another order until they are home

- Class: wrong
- State: mended
- Found by: a tester's story, `y_wreck` 1116 at 14b8a757
- Cases: none
- Test: `a_peer_says_that_the_order_of_a_damaged_old_copy_is_a_guess_and_when_it_changes_back` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** As T3. A removed laptop's table was damaged beyond its parity. For nine minutes of its clock it then showed two others' passages, which were typed at one place, in the other order than before and after.
Both were `exact`. It was not `confirmed` meanwhile, reported a loss, and had the fleet's order once it was back.

**Cause.** Only the old copy has the order of stranded text. If it is lost, `strand_loose` makes one from the stranded list, and puts each insert right after its anchor. Of two with one anchor, the one that arrived last then stands first.
The script loses just that slot, and shows the same. The record does not say which slots the laptop lost.

**Tried, and left out.** Putting the inserts in by their keys, when the old copy is lost. In four scripts where the passages had met before they were stranded, the swaps fell from two to none.
In four where two old copies had been merged, two still swapped, and one of those had been right before: a merged copy's order is not that of the keys. So it is only a better guess, and it was not fuzzed.
A true fix keeps the order a second time, apart from the old copy.

**The cure.** No program can prevent the swap, and the fault was its silence. The peer that shows it now [gives a notice](../notices-of-a-new-order.md).
