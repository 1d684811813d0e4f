# Under `mirror`, a recovered editor deleted others' lines in silence

- Class: lost
- State: mended
- Found by: an independent test of a fix, which had caused it; no release had it
- Cases: none
- Test: `a_new_process_that_reads_the_file_and_saves_an_older_buffer_deletes_nobodys_line`

**How it showed.** vim died with an unsaved change, and a colleague corrected that line. After `vim -r` and `:w` the correction was in no text, conflict or report.
So it was when a stale vim, which reads the file for its backup, overwrote a value that `sed -i` had changed five times.

**Cause.** A process that had first touched the file by reading its last version [was taken to have saved what it read](../who-made-a-save.md). For a line that is often rewritten, even less was asked.

**Fix.** Both rules are gone, and with them the rule that let a save choose a conflict's wording. The random days now draw a recovery.

**Cost.** 16% of the saves of a writer who reopens the file are needless conflicts.
