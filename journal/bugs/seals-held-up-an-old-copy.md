# A crew's edits waited behind their document's seals

- Class: promise
- State: partly mended
- Found by: the fuzzer, in voyage 49 at 82022313
- Cases: none
- Test: `crews_that_come_and_go_keep_what_they_typed_and_deleted` in `rigs/lab/tests/simulated/voyages.rs`, for as long as that voyage keeps its history. It has no script.

**How it showed.** `APART`: two removed crews were in contact on a link of 12 kbit/s, and after four minutes one still lacked the other's edits.

**Cause.** Old copies go whole, and then pause for four times as long as they took to cross. The hidden document with the seals had 65,000 markers and 400 stranded changes, beside a text of 40 characters. Both shared one pause.

**Fix.** 141ff676 sends seals with over 100 stranded changes only every ten minutes. A separate pause for hidden documents passed that voyage too, and would let old copies take half of a link.

**Cost.** Between such crews a conflict can show ten minutes after its text. The seals' old copy still goes whole, and each time the document shares its pause, so a thinner link or more seals may fail again.
