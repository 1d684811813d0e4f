# On a small phone, a notice and a conflict left no line of the text

- Class: promise
- State: mended
- Found by: an independent test of the page
- Cases: a paused site with one conflict, at 320 by 568
- Test: `on a small phone, a notice and a conflict leave room for the text`

**Cause.** The text got only the room that all else had left.

**Fix.** It has a least height, and the page scrolls if need be. On a low screen the notices take less room, and scroll too.
