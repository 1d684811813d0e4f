# One correction inside a conflict can end it, though the text is still garbled

- Class: wrong
- State: open
- Found by: an independent test on real peers, at e29bc120
- Test: none

**How it shows.** Apart, "Close the red valve now." gets "blue" for "red", and "green tap" for "red valve". After they meet, "blue" is changed to "dark". The text has "green tapdark", and no conflict.

**Cause.** An edit inside the passage counts as taking a side. [An unfinished design](../unfinished-designs.md) mends it.
