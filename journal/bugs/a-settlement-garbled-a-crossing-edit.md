# A settlement garbled an edit to words that were in no dispute

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to conflicts
- Cases: none
- Test: `a_settlement_leaves_the_words_that_every_side_has_to_a_crossing_edit` in `rigs/lab/tests/simulated/conflicts/sides.rs`

**How it showed.** One person settled a number, while another made "now" read "today" in the same line. The result was "Endtoday", as a conflict. It had merged cleanly before.

**Cause.** [Our own fix](settling-deletes-shared-text.md) had a settlement type all of its wording anew.

**Fix.** It keeps each stretch that the passage, the wording and every side share, around a word that each has once (`seals/settling.rs`). No other choice of a side deletes that.

**What failed first.** Two equal settlements then left a conflict: the seal of the spare copy outlived its text, since it also named kept words. A settlement whose typing is all gone is now spent.

**Cost.** None in bytes. With one side known, all is still typed anew.
