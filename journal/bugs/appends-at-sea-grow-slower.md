# Each append to a log at sea took longer than the last

- Class: hang
- State: mended
- Found by: a profile of [the cases that timed out](half-a-backlog-cases-time-out.md)
- Cases: `two_logs_at_sea_slow_each_append`, and `endless_line_at_sea_slows_each_append`
- Test: `the_author_of_a_long_log_is_found_in_good_time_after_each_line` in `crates/protocol/src/seals/text.rs`, `a_burst_of_appends_at_sea_reads_the_documents_seals_once` in `rigs/lab/tests/simulated/limits.rs`, `an_append_to_an_endless_line_costs_the_same_however_long_that_is` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** A ship with no link appended to two logs in turn, which it had begun there. At 28,000 lines each, an append took 2.6 ms of processor time, and that went on growing. Nothing is lost.

**Cause.** The seal of a document's first lines is broken by any other author's text, so each edit listed every run of the document. Two logs that take turns make a run of each line.
And a late seal leaves `Author::pending` before the next edit. The parsed seals were dropped with it, so that edit parsed them all again.

**Fix.** A document whose streams are all one peer's has no other author, and its runs are not listed. That took the case from 92 s to 55. Parsed seals now stay until the end of the turn, which took it to 12 s. The machine was busy throughout.

**Cost.** One look at a long document's streams. A turn keeps the seals of all the documents that it edits.

**Appends with no line end** still grew slower, and took 0.6 ms after 14,000. Each edit looked through a sketch of every published seal, and a seal of 32 appends fills a tenth of its sketch, so most were then judged for nothing.
Published seals now have an index by id (`seals/index.rs`), which takes about 200 bytes for each while a document is being edited.
