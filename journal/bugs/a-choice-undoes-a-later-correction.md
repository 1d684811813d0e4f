# Choosing a side undoes a later correction inside the conflict

- Class: lost
- State: mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `a_line_that_is_added_within_a_conflict_and_corrected_by_another_outlasts_either_choice` and `a_later_correction_of_the_line_above_outlasts_either_choice`

**How it shows.** Someone adds a line inside a conflict, while in contact.

- If a colleague then corrects it, both whole sides lack the line, and settling deletes it (16 of 16 runs).
- If its author corrects it under `mirror`, both sides have the old words (4 of 4).

With no new line, a choice also undoes a later change to the undisputed line above (24 of 24).

**Cause**, by reading. `asides::find` keeps only whole lines whose writers have all published a note, and a corrector publishes none. The sides keep their old wording of any other line.

**Fix.** [A choice is worked out apart from its side](../choosing-a-side.md), by ids. What no seal of the conflict names stays, and what every side had and is gone stays gone.
