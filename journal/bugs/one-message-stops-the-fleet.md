# One message from a changed program stops the council, or blocks typing

- Class: security
- State: open
- Found by: the audits of 0d7b917
- Cases: `member_stops_the_council`, `member_blocks_typing`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** One moved the voters to the last term, until `restore-council`. One insert at the highest clock made every later insert too large, until the ledger's next entry.

**Cause.** Neither jump is bounded.

**Tried.** Nothing yet. Both could be, with status naming the peer to revoke.

A fix for some of this is [written, and not yet merged](../signing-not-yet-merged.md).
