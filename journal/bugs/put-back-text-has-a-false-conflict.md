# A correction in text that was put back has a false conflict

- Class: wrong
- State: open
- Found by: an independent test of the fixes to emptying
- Cases: none
- Test: `known_issue_a_correction_in_text_that_was_put_back_is_a_conflict`

**How it shows.** A removed ship makes 45 into 55, and puts the emptied document back. "55" is then a conflict whose only side is the whole line and more. To settle with that side doubles the words around it.

**Cause.** Not traced. The ship's seal probably names the old ids of its neighbours, which are gone, so that its place shrinks to the correction.

**Why it is open.** No fix has been tried. Seals could be read through the notes of `retyped.rs`.
