# On the page, a paste with many changes brought back what a colleague had deleted

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `so does one that changes thousands of lines`

**How it showed.** A paste over 1,500 lines changed every other one. Lines and a word that a colleague had deleted meanwhile came back, as conflicts.

**Cause.** The page kept only the longest 2,000 unchanged stretches, so that one edit could hold the patches, and typed the rest anew.

**Fix.** It keeps all. Typing was already cut into edits of 5,000 places.

**Cost.** A paste that changes more places than that takes several edits, as "Replace all" does.
