# A choice could run two lines together, or break one

- Class: wrong
- State: mended
- Found by: reading the choices of seed 613000443; then `fuzz --crossings`, which flagged 18 of its first 500 seeds, two of them needlessly, once it demanded that a choice leave only lines that somebody had
- Cases: none
- Test: `a_choice_runs_no_line_into_one_that_only_the_rival_added`, `a_choice_does_not_break_a_rivals_line_that_goes_on_beyond_the_passage`, `a_choice_does_not_keep_half_a_line_of_a_rival_whose_wording_is_known_in_part` and `the_first_seeds_of_crossings_pass`

**How it showed.** One author adds "Mast up" above "Boat out", and another makes "Boat" read "Sled". The second's choice gave the lines "Sled" and "Mast up out". No word was lost, and the preview showed it.

All of these are in `seals/choices.rs`.

| Cause | Fix |
|---|---|
| A sentence that only the rival has kept its place among the chosen side's words, even in the middle of a sentence. | It goes to the nearest place that tears no sentence, nor a line if it begins one. |
| A passage that ended with a line break passed for closed, though the next line had lost its first word to it. | It is open if that line begins with a space. |
| An empty side took the white space before the rival's first line, which made a blank line. | Not at the start of a line. |
| A side's last line break was put after a rival's word whose line goes on. | That word keeps its line. |
| Words that a rival's partial wording did not name passed for later ones, and stayed without the rest of their line. | The choice is withheld. |

**Not checked.** The oracle's rule judges one change by each author, since more can rightly give a line that nobody had. Run on all of 1,200 fresh seeds, it found five such lines, and three faults, of the last two kinds above.
In seed 337, with six changes, a line that the merge had garbled was still joined to the chosen side's last. [A last check](../a-last-check-of-each-choice.md) now withholds a choice with a sentence that no side had, unless the passage has been edited since. That seed passes, though its sentences are judged only by that check.
