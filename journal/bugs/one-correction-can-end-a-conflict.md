# One correction inside a conflict can end it, though the text is still garbled

- Class: wrong
- State: mended
- Found by: an independent test on real peers, at e29bc120
- Test: `a_correction_of_one_sides_word_leaves_the_conflict` in `rigs/lab/tests/simulated/conflicts/marks.rs`, and each correction of `fuzz --corrections`

**How it showed.** Apart, "Close the red valve now." gets "blue" for "red", and "green tap" for "red valve". After they meet, "blue" is changed to "dark". The text had "green tapdark", and no conflict.

**Cause.** The correction deleted all that one seal had added, so that seal passed for undone.

**Fix.** The first delete in a conflict gives the whole passage a seal that is broken from the start. See [the decision](../marks-that-last.md#one-mark-for-a-passage).
