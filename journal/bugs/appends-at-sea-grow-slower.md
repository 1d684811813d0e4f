# Each append to a log at sea took longer than the last

- Class: hang
- State: partly mended
- Found by: a profile of [the cases that timed out](half-a-backlog-cases-time-out.md)
- Cases: `two_logs_at_sea_slow_each_append` and `endless_line_at_sea_slows_each_append`, which are expected to fail
- Test: `the_author_of_a_long_log_is_found_in_good_time_after_each_line` in `crates/protocol/src/seals/text.rs`

**How it showed.** A ship with no link appended to two logs in turn, which it had begun there. At 28,000 lines each, an append took 2.6 ms of processor time, and that went on growing. Nothing is lost.

**Cause.** The seal of a document's first lines is broken by any other author's text, so each edit listed every run of the document, twice. Two logs that take turns make a run of each line.

**Fix.** A document whose streams are all one peer's has no other author, and its runs are not listed. That append now takes 1.2 ms.

**Cost.** One look at a long document's streams.

**Left.** The time still grows. Three quarters of it is `Published::refresh`: a late seal leaves `Author::pending` at once, the parsed seals are dropped with it, and the next edit parses them all again.
To keep them for a moment has not been tried. Nor is it traced why a log of whole lines gathers so many.
