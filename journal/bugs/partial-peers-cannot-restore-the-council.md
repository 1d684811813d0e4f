# Without a peer that holds every folder, the council cannot be restored

- Class: promise
- State: open
- Found by: an independent reading of the limits
- Test: `known_issue_a_camp_cannot_restore_the_council_once_the_last_full_peer_is_gone`

**How it shows.** The only full peer is lost with its key. A camp's `restore-council` is refused. The camps keep their text, but nobody can join, and cleanup has stopped.

One of 600 fresh `fuzz --folders` seeds met the same refusal: the only voter had chosen few folders, got an old or empty disk, and was then told to restore. That was not traced further.

**Cause.** The peer that restores stands for the whole cut, so a camp would write off every folder that it lacks, also those that other camps hold.

**What holds.** If the full peer's key is left, it starts on an empty disk and gets the camps' folders back. `fuzz --deletions` draws that.

**Not tried.** Now that holders [put written-off text back](../putting-text-back.md), a camp that has chosen every folder could be allowed to restore.
