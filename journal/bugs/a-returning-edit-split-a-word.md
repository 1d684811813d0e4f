# An edit that was issued again split a colleague's word

- Class: wrong
- State: mended
- Found by: `fuzz --crossings`, in 4 of 6,000 fresh seeds
- Cases: none
- Test: `an_insert_does_not_split_a_word_of_which_the_old_copy_has_only_the_start`, and seeds 85001826, 85002573, 85003299 and 85003945 of `several_changes_by_both_leave_true_sides_and_no_undone_delete`

**How it showed.** A ship appended a line, and was removed while the shore was typing at the same place. On its return the line stood inside the shore's last word. That was marked, but a side could quote what nobody had, or a choice be missing.

**Cause.** The ship's old copy had the shore's typing only as far as one checkpoint. The new anchor was the nearest character on the left in that copy, and so in mid-word.

**Fix.** If the next id follows a new anchor and the old copy lacks it, the insert goes after the rest of that typing (`Survivors::end_of_typing`).
