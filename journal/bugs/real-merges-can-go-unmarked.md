# Over one garbled real merge in 100 showed no conflict

- Class: wrong
- State: mended
- Found by: `rigs/merges.py` and `rigs/import_merges.py`, on merges that nothing was tuned on
- Cases: none
- Test: `a_section_that_both_append_with_more_is_a_conflict_and_two_entries_of_one_form_are_none` in `rigs/lab/tests/simulated/conflicts/sides.rs`, and `a_section_that_both_add_is_a_conflict_in_another_place_or_with_more` and `one_line_that_both_add_in_different_places_is_a_conflict` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** 26 of 885 garbled merges had no mark.

**Cause.** In nearly all, both sides had added the same section, and one had changed it a little or added more. At the end of a text, that passed for two entries of a log.

**Fix.** Two additions are one section if they share lines that stand nowhere else (`seals/sections.rs`). `import` uses the same rule. The nearer two authors' additions are, the less they need share.

**Cost.** The first two entries of a long form, appended apart, are a needless conflict. [The journal](../proof-for-conflicts.md#real-merges) has the rates.

[One line that both sides add](import-keeps-both-copies-of-one-line.md) is marked too.
