# `bring-home` left out the edits of a laptop that had heard of its retirement

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `the_edits_of_a_laptop_that_has_heard_of_its_retirement_come_home`

**How it showed.** The command succeeded with none of that laptop's edits, and created its new documents empty.

**Cause.** Those edits are withdrawn at the news, and stand only in an old copy. A peer shows that for its own edits' sake, but an examination of its folder is no peer.

**Fix.** The examination reads the old copy if that has edits of any retired author. If it cannot, the document is named as damaged.

**Cost.** None.
