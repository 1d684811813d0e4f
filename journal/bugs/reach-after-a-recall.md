# `state` gave an older edit's reach for the last one's

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `reach_after_a_recall`
- Test: `a_recall_of_an_older_edit_leaves_the_reach_of_the_last` in `crates/daemon/tests/processes/api.rs`

**How it showed.** After a `recall` of an old edit, `state` said `everyone` while the newest had reached nobody.

**Cause.** Any `saved` replaced the edit that `state` speaks of.

**Fix.** A watch keeps the newest edit of each stream, and gives the least reach among them.

**Cost.** None.

**Independent reading.** The fix was read, and its cases were run again and held. No new attack was run.
