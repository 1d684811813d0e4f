# A peer that was put back from a backup calls its re-anchored edit `exact`

- Class: wrong
- State: open
- Cases: none
- Test: `known_issue_an_old_disk_calls_its_reanchored_edit_exact` in `rigs/lab/src/fuzz/storm/mod.rs`

**How it showed.** Fuzz seeds 400359163 and 400375308: "Exact … though the fleet had deleted its anchor". In both, a stranded edit was issued again after another anchor, and its author's
disk was then replaced by an older one. In the end the author reports that edit as `exact`, with an empty id. No text was lost.

**Cause.** Not found. In the first seed the backup is older than the edit, and the peer later merged its old copy with a shipmate's, so the edit may have come back that way without its evidence.

**Tried.** No mend, for lack of time. Scripts of that story, with one shipmate, kept every promise. So the test replays the first seed.
