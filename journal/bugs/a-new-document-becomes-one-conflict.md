# A short outage turns an append to a new document into a conflict over all of it

- Class: lost
- State: open
- Found by: an independent test of the fixes
- Cases: none
- Test: none

**How it shows.** Six seconds after a document is made, a link drops for ten, and a colleague appends a line. The whole text is then a conflict. The colleague's whole side is only that line, and the maker's lacks it, so either choice deletes text.
It happened to 28 of 160 documents, and to none of 160 that were 45 seconds old. A change to the title under `mirror` does it too.

**Cause.** Not traced. The seal of the first text may still be pending, and take the addition for a rival first text.
