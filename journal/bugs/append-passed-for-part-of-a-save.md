# A line that followed a save before its import went with that editor's next save

- Class: lost
- State: mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `a_line_that_follows_a_save_before_its_import_outlasts_that_editors_next_save` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** An editor saved, and `echo >>` or a second editor added a line before `mirror` had looked, or while it was stopped. The first editor's next save deleted that line.

**Cause.** All that a look found counted as one save, so each new line was proof that an editor had the others.

**Fix.** On Linux, `files/writes.rs` learns from inotify whether a file was closed and written to again. If it was, or no mirror was running, or it is still open or has a hard link, its new lines prove nothing.
Those at its end do not count as typed either, so no undo takes them.

**Cost.** One watch for each folder. To delete such a line is a conflict, until a later save has added one, and for a lone line at the end for good. A base can have a new kind of line, for which an older build refuses it.
Other systems are as before. A new folder is not watched for its first quarter of a second. To distrust all that it has then would make conflicts after each `cp -r`, so there a line is proof of those above it.

**Since.** An independent test of 2a2faed6 found new needless conflicts for a lone writer: after a tick, an append and an untick, and after replacing a last line that `cp -r` had brought. Nothing is lost. They have no test.
