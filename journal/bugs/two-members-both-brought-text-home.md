# Text that two members brought home at once stood twice, with no conflict

- Class: wrong
- State: mended
- Found by: a reading of the manual, which only warned of it
- Cases: none
- Test: `text_that_two_members_bring_home_at_once_is_a_conflict_whose_empty_side_leaves_one_copy`

**How it showed.** Two operators ran `bring-home` on folders of one crew, each before the other's result had come.

**Cause.** Each peer's notes said that the text was yet to come.

**Fix.** The notes then give two sets of new ids for the same old ones. The author of the later note marks its copy as a conflict with an empty side.
To delete that copy unasked could garble the text: one folder may have had more, which would be left on the wrong side of the other's copy. A claim would prevent it, at one round of the council for each document.
