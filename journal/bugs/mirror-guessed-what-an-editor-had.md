# Under `mirror`, a stale save deleted a colleague's lines

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: none yet

**Cause.** One long line counted as proof that an editor had all earlier updates, and several steps cleared the record of those.

**Fix.** A base keeps its path's versions, and what is in doubt stays under a conflict. See [the decision](../mirror.md), which has the cost. The steps that first showed it no longer do.
