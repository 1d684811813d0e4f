# A stale save of a dated file passed for a rotation, and deleted a logger's lines

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `stale_save_of_a_dated_file_deletes_readings_in_silence`
- Test: `a_stale_save_of_a_dated_file_keeps_a_loggers_lines`

**How it showed.** `log-2027-01-09` and `log-2027-01-10` begin with one form. An editor loads the second, a logger adds four readings, and the editor saves. The readings went, for everyone, with no word.

**Cause.** The oldest archive of a log may lose its lines when a newer one takes its place. Any name that ends in a number counted as an archive, and any sibling that had once had most of the save's lines as that newer one.

**Fix.** The whole series must be seen to have moved up: the file now begins with all that the sibling had at its last import, the sibling no longer does, and the log itself has been begun anew. Each rotation prints a note.

**Options.** Asking that the sibling's own file was moved here is as strict. But it needs the file's number from before, which a `mirror` that was stopped over the rotation lacks, and `copytruncate` with one archive moves no file.
Removing the rule would leave the oldest archive of every real log in a conflict that grows each day.
