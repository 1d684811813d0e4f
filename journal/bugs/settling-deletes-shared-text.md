# Settling deleted text that nobody had deleted

- Class: lost
- State: partly mended
- Found by: an independent test of the fixes to conflicts and write-offs
- Cases: none
- Test: `a_side_has_what_its_author_went_on_to_do_beside_the_passage`, `known_issue_a_side_can_lack_words_after_several_changes_by_both` and `two_who_each_choose_another_copy_of_a_paragraph_leave_both` in `rigs/lab/tests/simulated/conflicts/sides.rs`

**How it showed.** In random crossings on real peers, in two ways.

- Two people chose different sides while apart, and the lines that both sides had were gone.
- A whole side lacked a line that its author had appended, or had a word that its author had since replaced.

**Cause.** A settlement kept the words that it shared with the passage. Where a line stood twice, each kept the copy that the other deleted.
And a seal says how its line read at one edit, but was taken for its author's last word. The oracle drew only one change for each author.

**Fix.** A settlement types all of its wording anew. A side takes in what its author went on to do (`seals/sequels.rs`), and an author brings a wording up to date before publishing it (`seals/latest.rs`).

**Cost.** The wording is sent once more, and counts as its settler's writing. Two who choose alike while apart see it twice until one of them has heard of the other.
A third person's edit within the passage, which the settler had not seen, is now a new conflict where it could merge before.
To type anew only the words that stand twice would still leave nothing of "A B" when one chooses "A" and the other "B".

**What is left.** One seed in 20,000 of `fuzz --crossings` still has such a side, after six changes to one line. A merge can also scatter one author's line over two conflicts, with the rival's new copy in the first. That author's side of the first is true as far as it goes, but the rest of the line is then only in a side of the second.
