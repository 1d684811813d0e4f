# `import` changed the twin of a step that repeats in a renumbered list

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a_change_goes_to_its_own_line_among_twins` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Two steps both read "Shut valve A now", and a colleague put a step first. A change to the second went into the first, in silence.
An independent reader found it: in random lists of 60 steps that repeat, 1,120 of 24,000 were taken for another.

**Cause.** After the renumbering, one step had the very text of its twin, number and all, and equal lines are the best evidence.

**Fix.** If more items are equal without their numbers than with them, the numbers do not count. Now 7 of the 24,000 are paired with another text.

"Step 3:" has the form of "Tank 3:", whose number does say which line it is. So there the merge does not choose (`merge/rivals.rs`). A line is *contested* if
its label stands on another line than its partner, or if a renumbering explains its passage better than the pairing does. The other side's change to such a line
is kept beside it, and named. So is a line that it dropped, or added there. `a_change_to_a_row_that_has_moved_to_another_label_follows_it_or_is_named` draws
such lists, with as few as two wordings. In its first form, 4,699 of 30,000 draws went wrong in silence, some 300 of them only among twins. Now none of 400,000 does.

**Cost.** Four more comparisons of the lines at most. A contested row that was not renumbered after all stands twice, with a warning: 13 more of 20,000 tables of tanks
with a corrected column, and none more of those with times. In 570 merges from this project's Markdown, six more lines are named, and the results have the same size.

**Tried.** What is left cannot be mended. To put a step first, and to change two tanks and add a third, give the same file from the same base. An edit that arrives
*after* the import follows characters, which can stay with only one of the two lines. To type the lines anew
would misplace it in both stories. See `known_issue_a_step_with_a_label_leaves_its_characters_to_its_twin`. Nor does a file show which of two neighbours that read the
same was dropped, so a change to either is now [kept beside the other, and named](import-takes-a-rule-for-its-twin.md).

To merge a contested row by its label, and only name it, was tried too. It ends the doubling among values that toggle, but makes lines that nobody meant: "7 30 cm iced", where "10 cm" had iced.

**Told.** While any member is out of contact, `import` names such rows, since an edit that arrives later may go to the wrong one. `a_row_to_which_two_histories_give_different_places_is_named`
has files with two histories each, and demands both warnings.

**Independent reading.** In 120,000 lists both sides added, dropped and changed steps, and renumbered. No new wording was lost and none was made up. Without `rivals.rs`, 813 of the 40,000 with
"Step 3:" lost one. Where no two steps read the same, none went wrong in silence, but 7 in 10 had lines twice, with a warning, as they had before. With twins, 1,730 of 80,000 differed in silence from what
was drawn. The ten that were read had another reading that fits the same files, mostly as to which twin had gone.

The cost is higher where values toggle. In 20,000 tables of 4 to 13 tanks that are open or shut, the file switched three in ten, and a colleague changed another word of one row. That row stood twice in 5,849,
where it had in 852, always with a warning. In 1,848 of them the file had not touched it: see `known_issue_a_row_that_only_a_colleague_changed_is_doubled_among_values_that_toggle`.

**Tested from outside, at e0891bb8.** The two histories do give one file, so the claim holds. With a member away, steps with labels and two equal neighbours were named.
But "1. Pump, 2. Pump, 3. Stop" made "1. Pump, 2. Stop" was not, though a late edit to either "Pump" is as unsure.

**Now.** [Import by lines](../import-by-lines.md) knows by ids which step a colleague has renumbered. A file still cannot say which of two equal lines is which, so a step that it renumbers to its twin's very text counts as unchanged: see docs/limits.md.

**Marked.** A colleague's change to such a step is now a conflict, if the file has renumbered a list in which it has a twin. So is one to a line of whose equal neighbours the file has dropped one.
See `a_change_to_a_line_that_the_file_cannot_tell_from_its_twin_is_a_conflict`.
