# A rival's line can stand outside its conflict's mark

- Class: wrong
- State: partly mended
- Found by: an independent test of the page
- Test: `the_first_seeds_of_crossings_pass`, `both_versions_of_a_line_are_marked_whatever_else_one_author_has_changed_above_it` and `the preview marks both versions of a step, though the conflict begins far above them`

**How it showed.** One author types a line anew, and the other a larger stretch around it. The conflict covered only the first copy, and had one side. That was so in 17 of 400 seeds, once `fuzz --crossings` demanded a mark on each copy.
The first report, of a procedure's three changed lines, is marked whole in each of 47 ways of making those edits.

**Cause.** The larger seal stayed intact beside the broken one, so its author gave no answer.

**Fix.** A replacement answers a rival one that has lost its neighbour on that side (`has_displaced` in `seals/answers.rs`).

**What is left.** Seed 630, one of the first 1,000: if the larger stretch's author has also added lines after it, those stand between the two, and only one copy is marked. Nothing is lost, and no choice is offered.
