# Under `mirror`, a correction after a stale save stands beside the old line

- Class: wrong
- State: open
- Found by: an independent trial as a user
- Test: none

**How it shows.** An editor saves over a colleague's new line, which stays under a conflict. Its user reloads the file, corrects that line and saves. Both versions stand, marked, with four wordings. Nothing is lost, and deleting the old line in the file settles it.

**Cause.** `mirror` cannot tell that reload from a `grep`, so the save may come from the buffer that never had the line. [It deletes a colleague's line only on proof](../../docs/files.md#any-editor).
