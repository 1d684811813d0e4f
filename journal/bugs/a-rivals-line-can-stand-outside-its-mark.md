# A rival's line could stand outside its conflict's mark

- Class: wrong
- State: mended
- Found by: an independent test of the page; then `fuzz --crossings`, seed 630 and 5 of 3,000 fresh ones
- Test: `a_rivals_line_is_one_conflict_with_the_text_that_was_typed_anew_though_lines_were_added_after_that`, `each_copy_of_a_line_is_marked_whatever_stands_between_them`, `the_first_seeds_of_crossings_pass`, `both_versions_of_a_line_are_marked_whatever_else_one_author_has_changed_above_it` and `the preview marks both versions of a step, though the conflict begins far above them`

**How it showed.** One author types a line anew, and the other a larger stretch around it. The conflict covered only the first copy, and had one side. That was so in 17 of 400 seeds, once `fuzz --crossings` demanded a mark on each copy.
The first report, of a procedure's three changed lines, is marked whole in each of 47 ways of making those edits.

**Causes.** The larger seal stays intact, so only its author's answer can mark it. Each of these held that answer back. All are in `seals/answers.rs`.

| Cause | Fix |
|---|---|
| An intact wording beside a conflict was no side of it. | A replacement answers a rival one that has lost its neighbour on that side (`has_displaced`). |
| At the end of a text, lines that were appended later stand between the two, so they did not touch. | An answer that only marks those lines joins the two (`bridge`). |
| Once brought up to date with those lines, a late wording no longer passed for a published one, and so answered no objection. | It counts as published if it has taken in one that is. |
| Lines that a colleague had added within the stretch were taken for a newer wording of it. | Whole lines supersede nothing. |
| The rival's seal had only added lines, and just its answer showed that it had also replaced one. | A rival's answer counts too. |

**Options.** The answer itself could have named the appended lines, but they may be a colleague's, and it would quote what its author never had. A bare mark that is no answer would raise a conflict of its own if someone settled meanwhile.
