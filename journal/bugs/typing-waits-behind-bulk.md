# Typing in an open document can wait behind a large transfer

- Class: promise
- State: open
- Found by: [the audits](../audits.md)
- Cases: none
- Test: `known_issue_typing_waits_behind_a_paste_after_a_revocation` in `rigs/lab/tests/simulated/priority.rs` is expected to fail

**How it shows.** When a revocation, a write-off or a give-up comes, keystrokes have waited 70 s behind a paste of 1 MB. After a failover to a far slower link they can wait minutes. That breaks N3. Nothing is lost.

**Cause.** Such news may not overtake what has set out, and later edits may not overtake the news: see [the network's limits](../../docs/network.md#limits).
It need wait only if it withdraws something that is on its way. That has not been tried.
