# An edit that a damaged leader moves at a write-off has no `moved` report on a damaged author

- Class: wrong
- State: partly mended
- Found by: an independent tester of the disk fixes, in the simulator
- Cases: `giving_up.py sound_author_is_not_told_of_a_move`
- Test: `an_edit_that_a_damaged_leader_moves_is_reported_on_a_damaged_author` and `an_author_whose_receipt_has_expired_is_told_of_the_write_off_that_moves_its_edit` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** Every base that had some text was damaged, past parity. A member's later edit was anchored in that text. The leader pieced the document together and anchored the edit anew.
Its author reports [a loss in that document](write-off-went-unreported.md), but not that this edit has moved. Its text is kept.

**Cause.** Only the leader knows what it has anchored anew, and a write-off carries no outcomes.

The fuzzer found it too, in 3 of 2,000 seeds, once it damaged two holders of a cut. It shows on real peers as well.

**Fix.** A damaged peer that takes a base from after a write-off reports each edit of its own that may have been put back (`reports/written_off.rs`). It is `moved` if its anchor is gone from that base, or it hangs on such an edit, and otherwise `unchecked`.
If the change went with the damaged base, the receipt names it, and its text is what the new base has left of it.
An author with a sound disk, whom an operator would not wait for, reports only those that are `moved`, and as `unchecked` those in its base that stood right behind lost text.

**Cost.** Edits that kept their place are `unchecked` too: one report for each since the checkpoint of the older copy.

**What is left.** An edit has no report if it went with the base and its receipt has expired, or if none of its text is left. It was tried to report the latter too, but a receipt does not say whether its edit was a delete or is lost,
and two tests had a lost edit called `unchecked`, and fuzz seed 5512697 one called `moved`.
To send the outcomes with the write-off was not built: the leader has them only after the decision, and the author would still lack the text.

**Independent reading.** On real peers, a damaged author had typed 1,500 keystrokes after the lost text. It had one `moved` report for each, the same after a kill, and every peer had them all. That run gave no `unchecked`, so a flood of those was not seen. Nothing was found.

**Second reading.** On real peers a sound author that was away had `moved` for an edit in its journal. At 38578867 it had no report for one of 90 kB in its base: the pieced base still counted the lost ids as taken.
A delta does that for every stream that has anything in the document (`through_cut`). The author now asks whether the character itself is in the new base. So one that was deleted and purged meanwhile also gives `unchecked`.

**The cure.** While there is a receipt, the outcome [comes from the receipt](../reports-from-receipts.md): `moved`, `exact` or `absent`. Without one [there is no edit to report](../reports-from-receipts.md#what-no-program-can-mend), and its author has the loss.

**Reported by ids.** That argument went too far. An author with a sound copy sees which of its own text stood right behind text that the new base lacks. With no receipt, that run of text now gets a report, with no client's id (`reports/written_off.rs`).
It is `unchecked` and not `moved`, since a neighbour need not be the anchor, and it may span several edits. The second test above failed without it, once it demanded a report.
What is left is an author whose receipt has expired and whose own copy is damaged too. It has only the loss.
