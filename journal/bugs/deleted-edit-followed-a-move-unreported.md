# An edit that was deleted with its anchor followed a moved passage, unreported

- Class: wrong
- State: mended
- Found by: the check from outside, seed 1 at 88f13e35
- Cases: none
- Test: `an_edit_that_is_deleted_before_its_passage_changes_sides_has_not_moved` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A member typed in another's stranded passage, and at once deleted that with the character before it. The passage was issued again on the other side of 11 characters. Four peers showed the edit there until its delete came, and it had no report (T3).

**Cause.** What is typed in a passage that has already moved is not `moved`, unless its anchor then changes sides with something. Only live characters were compared, so a deleted anchor always seemed to have stayed.
This was found by reading the record and the code, and then shown in the simulator. The real run cannot be replayed.

**Fix.** The deleted characters of a moved passage are compared too (`reordered_with`).

**Cost.** One more pass over the document when its old copy is replaced, if it has moved text and this peer has stranded edits there. Reports err a little more towards `moved`.

**A tester's try**, once, on real peers. A member typed in a moved stranded passage, and deleted that with its anchor. The text was right, and the outcomes were those of an older program. The passage did not change sides, so this shows only that nothing else broke.

**Since.** f599a43b judges each edit by its receipt, and took this fix out: an edit that was deleted before its passage changed sides now counts as not moved. The test demands that.
