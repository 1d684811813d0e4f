# Settling deleted text that nobody had deleted

- Class: lost
- State: mended
- Found by: an independent test of the fixes to conflicts and write-offs
- Cases: none
- Test: `a_choice_keeps_what_its_author_went_on_to_do_beside_the_passage`, `several_changes_by_both_leave_true_sides_and_no_undone_delete` and `two_who_each_choose_another_copy_of_a_paragraph_leave_both` in `rigs/lab/tests/simulated/conflicts/sides.rs`

**How it showed.** In random crossings on real peers, in two ways.

- Two people chose different sides while apart, and the lines that both sides had were gone.
- A whole side lacked a line that its author had appended, or had a word that its author had since replaced.

**Cause.** A settlement kept the words that it shared with the passage. Where a line stood twice, each kept the copy that the other deleted.
And a seal says how its line read at one edit, but was taken for its author's last word. The oracle drew only one change for each author.

**Fix.** A settlement types its wording anew, [but for what every side has](a-settlement-garbled-a-crossing-edit.md). A side takes in what its author went on to do (`seals/sequels.rs`), and an author brings a wording up to date before publishing it (`seals/latest.rs`).

**Cost.** The wording is sent once more, and counts as its settler's writing. Two who choose alike while apart see it twice until one of them has heard of the other.
To type anew only the words that stand twice would still leave nothing of "A B" when one chooses "A" and the other "B".

**More causes**, from `fuzz --crossings`:

| Cause | Fix |
|---|---|
| An author answered while the seals of its later edits were still pending, and left those out. | A review reads them too. |
| A rival wrote down an author's side before all of that author's edits had come. | Such a side is partial once its passage has changed. |
| Lines that an author put among its own added lines, or appended earlier, were in no seal. | A side has all of its author's characters within its reach. |

**The last fix.** Those rules still left a side that lacked words in 1 of 20,000 seeds, such as 634002497. [A choice now deletes only rival wordings](../choosing-a-side.md), whatever its side lacks, and `sequels.rs` is gone.
