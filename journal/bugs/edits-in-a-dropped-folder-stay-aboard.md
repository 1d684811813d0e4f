# A returning laptop's edits in a folder that it has dropped do not come home by themselves

- Class: promise
- State: open
- Found by: an independent test of recent fixes
- Cases: none
- Test: none

**How it shows.** Under a thief's council a laptop writes in a folder and then drops it. After the return, those edits are only in a shipmate's old data.

**Cause.** Each laptop brings only its own key's text, from its own data.

**So far.** `bring-home --no-deletes` of the shipmate's old data brings them. The author's `status` now points there, and the shipmate's asks that all aboard check their text before that data is deleted.
