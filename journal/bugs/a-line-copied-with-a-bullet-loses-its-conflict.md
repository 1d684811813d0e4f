# A line that is pasted with a bullet, and then deleted, loses its conflict

- Class: wrong
- State: mended
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_line_that_is_copied_with_a_bullet_loses_its_conflict`
- Test: `a_line_keeps_its_conflict_if_it_is_pasted_with_other_words_before_it_is_deleted`

**How it shows.** "Set the main pump to 58 psi before noon." is under a conflict. Its reader pastes it lower down with "- " in front, or with another last word, and then deletes the original. Both peers show 58 with no conflict, which breaks K3.
If the original is deleted first, or the copy is exact, the mark follows.

**Cause.** [The fix](sorted-or-copied-lines-lost-their-conflicts.md) has a rule for a paste that comes first, and one for other words at one end. The second held only after a cut, so the two did not combine.

**Fix.** One end of the sentence is enough in an earlier paste too, whether the original goes at once or by keys. That holds only for pastes that were made while the document had seals, or a line that had always ended in "58 psi." would be marked.

**Cost.** A new line that shares the disputed word and one end of its sentence is marked with the original's wordings, though it may be no copy.
