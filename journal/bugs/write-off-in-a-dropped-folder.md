# After a write-off, a peer that has dropped the folder can tell less than it should

- Class: promise
- State: open
- Found by: `driftline-lab fuzz --folders`, seeds 67, 1002 and 1101 of an earlier build, which pass now that seeds have shifted
- Cases: none
- Test: none for what is open. The tests named below are in `rigs/lab/tests/simulated/folders.rs`.

**How it shows.** A camp is removed, types, returns and gets a report of `exact`. It drops the folder and is retired, and then the edit is written off. It reports an unnamed loss, but the report still says `exact`,
and the checker lets that pass. On a member it turns to `unchecked`, and to `absent` once the folder is joined again.

In seed 334492 a member has reports of `exact` where the checker expects none, after a write-off and a join. That is not traced, and may have another cause.

**Cause.** A peer learns what a write-off took by comparing its copy, and has none.

**What would mend it.** Go through the reports of dropped documents when the write-off is read, whatever the peer's standing.

**Mended so far.**

- A retired peer reported no loss at all: `a_peer_that_is_out_for_good_reports_a_write_off_in_a_folder_that_it_has_dropped`.
- A peer that was joining a folder listed an empty document, which the full peers no longer had: `a_document_that_is_written_off_while_it_is_arriving_is_not_listed`, from seed 17.
