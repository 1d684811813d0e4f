# A line that is pasted with a bullet, and then deleted, loses its conflict

- Class: wrong
- State: open
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_line_that_is_copied_with_a_bullet_loses_its_conflict`
- Test: none

**How it shows.** "Set the main pump to 58 psi before noon." is under a conflict. Its reader pastes it lower down with "- " in front, or with another last word, and then deletes the original. Both peers show 58 with no conflict, which breaks K3.
If the original is deleted first, or the copy is exact, the mark follows.

**Cause,** by reading. [The fix](sorted-or-copied-lines-lost-their-conflicts.md) has a rule for a paste that comes first, and one for other words at one end. The second holds only after a cut, so the two do not combine.
