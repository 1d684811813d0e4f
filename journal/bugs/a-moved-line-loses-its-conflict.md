# A garbled line that is moved in one edit, or in part, loses its conflict

- Class: wrong
- State: open
- Found by: an independent test of the fence
- Cases: none
- Test: none

**How it shows.** "45 psi" has become "58 psi", under a conflict. One edit deletes that line and inserts it six lines down, or sends the whole text back with the line moved. Every peer then shows "58 psi" with no mark.
The same two patches as two edits keep the mark, but a restore across that move drops it. So does cutting a part of a wide conflict, and pasting it elsewhere. All of that is so in 0.10.0 too.

**Cause,** by reading. `dormant::wake` searches only the notes from before the edit, and not those that the same edit leaves. A note matches only by the checksum of its whole sentence.
