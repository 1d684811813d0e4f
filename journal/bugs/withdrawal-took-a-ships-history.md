# A returning ship lost the history of its voyage

- Class: promise
- State: mended
- Found by: the story `restores`, before any release had a history
- Test: `restores` in `rigs/stories/restores.py`

**How it showed.** Lines that a removed ship had written and deleted again at sea were in none of its versions after its return. Its reports still had them.

**Cause.** History was told only of changes that entered a base. A withdrawal strikes them from the journal, and if a shipmate issues them again they can come back as a net change.

**Fix.** Before a withdrawal or a write-off, a chapter goes through the whole journal and back. [What is left](../history.md#left-out) is text that never was in this peer's journal.
