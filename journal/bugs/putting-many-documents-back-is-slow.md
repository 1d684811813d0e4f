# Putting many documents back takes the square of their number

- Class: hang
- State: open
- Found by: an independent test of the operator's tools
- Cases: none
- Test: none

**How it showed.** After `revoked-edits bring-back`, 300 documents of one line took 21 s of processor. Of 2,000, only 119 were done after 69 s.

**Cause,** by reading. One claim goes at a time, and each new note has every waiting document parse all the notes again (`Retyped::read`).
