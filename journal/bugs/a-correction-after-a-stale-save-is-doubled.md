# Under `mirror`, a correction after a stale save stands beside the old line

- Class: wrong
- State: open
- Found by: an independent trial as a user
- Test: `known_issue_the_correction_of_a_line_that_has_outlasted_a_stale_save_stands_beside_it`

**How it shows.** An editor saves over a colleague's new line, which stays under a conflict. Its user reloads the file, corrects that line and saves. Both versions stand, marked, with four wordings. Nothing is lost.

**Cause.** `mirror` cannot tell that reload from a `grep`, so the save may come from the buffer that never had the line. [It deletes a colleague's line only on proof](../../docs/files.md#any-editor).

**Tried.** To trust an editor that has been started anew, and has read the file. That mended this, and [lost a colleague's correction to `vim -r`](a-recovered-editor-deleted-lines.md), which leaves the same reads, writes and bytes.
