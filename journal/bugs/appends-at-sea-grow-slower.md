# Each append to a log at sea took longer than the last

- Class: hang
- State: partly mended
- Found by: a profile of [the cases that timed out](half-a-backlog-cases-time-out.md)
- Cases: `two_logs_at_sea_slow_each_append`, and `endless_line_at_sea_slows_each_append`, which is expected to fail
- Test: `the_author_of_a_long_log_is_found_in_good_time_after_each_line` in `crates/protocol/src/seals/text.rs`, `a_burst_of_appends_at_sea_reads_the_documents_seals_once` in `rigs/lab/tests/simulated/limits.rs`

**How it showed.** A ship with no link appended to two logs in turn, which it had begun there. At 28,000 lines each, an append took 2.6 ms of processor time, and that went on growing. Nothing is lost.

**Cause.** The seal of a document's first lines is broken by any other author's text, so each edit listed every run of the document. Two logs that take turns make a run of each line.
And a late seal leaves `Author::pending` before the next edit. The parsed seals were dropped with it, so that edit parsed them all again.

**Fix.** A document whose streams are all one peer's has no other author, and its runs are not listed. That took the case from 92 s to 55. Parsed seals now stay until the end of the turn, which took it to 12 s. The machine was busy throughout.

**Cost.** One look at a long document's streams. A turn keeps the seals of all the documents that it edits.

**Left.** Appends with no line end still grow slower, and take 0.6 ms after 14,000. At 5d386a62, 4,000 appends took 0.46 s of processor time early on, and 0.75 s after 20,000.
In a profile of 165 samples, 27% were in making seals, 17% in `Author::advance`, and 13% in `OwnWordings::keep`. Which of those grows is not traced.
