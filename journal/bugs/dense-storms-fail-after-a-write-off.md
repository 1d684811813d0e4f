# A dense storm with folders failed after a write-off

- Class: wrong
- State: mended
- Found by: `driftline-lab fuzz --bad-disks --folders`, seed 3093100520
- Cases: none
- Test: `rigs/lab/histories/name-comes-back-before-a-start.txt`

**How it showed.** "peer-1 could read an edit, and did not hand it back."

**Cause.** The checker's. A running peer lost both copies of a name, and wrote it again. It dropped that folder, and its edit there was later written off. The checker still counted the edit as nameless.

**Fix.** [It forgets that](../changed-checks/later-holders.md) if the next start finds the name.
