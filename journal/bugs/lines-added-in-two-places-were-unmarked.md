# A section that two people added in different places stood twice, unmarked

- Class: wrong
- State: mended
- Found by: `rigs/merges.py`, on releases of pytest
- Cases: none
- Test: `a_step_that_both_add_in_different_places_is_a_conflict_and_a_tick_is_none` and `a_section_that_both_add_is_a_conflict_though_each_begins_it_at_another_line` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Both sides had added one test, and their differences began two lines apart.

**Cause.** A seal looked for a second copy only right beside its own lines.

**Fix.** Readers find an exact copy at any shift. An author disputes one copy if a rival has added a third of its lines, 30 characters at least, and they stand nowhere else (`seals/twins.rs`).

At first the other author's side was empty. An independent test deleted that author's copy by hand, and the side then deleted the last one. So it is now the other copy, as a partial wording.

**Cost.** A long line that two people mean in two places is a conflict. No good merge of those that we tried became one.
