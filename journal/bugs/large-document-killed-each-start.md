# A colleague's large document killed a small laptop at each start

- Class: crash
- State: mended
- Found by: an independent test of the system's limits
- Cases: `large_document_kills_each_start`
- Test: `a_long_text_is_kept_in_slices_and_leads_a_reader_past_a_gap`, `work_that_was_under_way_at_a_kill_is_put_off_for_longer_each_time_and_smaller_work_is_not`, `work_for_which_the_system_has_no_memory_waits_with_a_warning`

**How it showed.** A follower with 256 MiB aborted at the first compaction of a log of 48 MiB, and two seconds after each start.

**Cause.** The compaction and its chapter held the text six times over.

**Fix.** The base is freed as its snapshot is written, history's copy waits on disk, and texts are stored in slices.
A compaction or a neighbour's base that may take 48 MiB or more first asks the system for that memory, and leaves a note on disk, so that [a start after a kill puts off the compaction](../history-under-strain.md).

**Cost.** A document that is too large for a laptop keeps its markers and its journal there, with a warning. A power cut during a large compaction delays the next by ten minutes.
A laptop that needs such a document's base does not catch up. It stays up only if its system refuses the memory, and does not kill instead.

**What is left.** To open the document, or to send its base, loads it unasked. So does receiving the bytes of a base, and reading them back at a start.
