# Under `mirror`, a correction after a stale save stands beside the old line

- Class: wrong
- State: partly mended
- Found by: an independent trial as a user
- Test: `a_colleagues_line_that_has_outlasted_a_stale_save_can_be_corrected_in_the_reopened_file`

**How it shows.** An editor saves over a colleague's new line, which stays under a conflict. Its user reloads the file, corrects that line and saves. Both versions stand, marked, with four wordings. Nothing is lost.

**Cause.** `mirror` cannot tell that reload from a `grep`, so the save may come from the buffer that never had the line. [It deletes a colleague's line only on proof](../../docs/files.md#any-editor).

**Fix.** On Linux an editor that has been started anew is [known to have the line](../who-made-a-save.md), so its correction is a plain edit.

**Left.** A reload in the same process. That leaves just the reads, writes and bytes of a stale editor that reads the file for a backup, and whose user types a like line. The tests have that editor.
