# Cleanup destroyed the history of a wipe on every peer

- Class: lost
- State: mended
- Found by: an independent test of the system's limits
- Cases: `cleanup_drops_the_history_of_a_wipe`
- Test: `copies_that_come_faster_than_they_are_played_wait_on_disk_and_none_is_dropped`, `compaction_waits_for_history_and_for_memory_and_edits_do_not`, `a_neighbours_base_waits_for_history_unless_that_has_stalled`, `a_passage_that_came_and_went_in_a_gap_leaves_a_version_by_unknown`

**How it showed.** Of 60 wiped documents of 4 MB, 15 had no earlier text on any peer. Nothing warned, and no gap was listed.

**Cause.** Compaction handed history its copies faster than it played them, and the queue dropped all beyond 32 MiB.

**Fix.** Compaction and a neighbour's bases wait for history. What cannot wait goes to a temporary file. A copy that is lost all the same is warned of in the log and in `status`.
A gap is now listed also before a document's first chapter, and where both its ends read the same. [The design](../history-under-strain.md) has the options.

**Cost.** Markers stay for as long as history takes. A kill can still cost the copies that were waiting, usually 4 MiB of them.
