# Under `mirror`, a second editor's stale save can take a line out, with only a report on that laptop

- Class: lost
- State: mended
- Found by: the random days
- Cases: none
- Test: `a_second_editors_line_outlasts_a_stray_read_and_every_later_save`, `nor_when_editors_are_processes_that_may_read_a_file_just_before_they_save`

**How it shows.** Two editors on one laptop have a file open. One saves a line, some program reads the file, and the other saves a like line in that place, or an older text. The first line leaves the document, with no conflict. `mirror` prints a report, and history has the line.

**Cause.** One writer who reopens the file and corrects the line leaves the same reads, writes and bytes. So any rule treats both alike.

**Fix.** Every such line is a conflict now, which later saves do not end. [Which process made the save](../who-made-a-save.md) spares one open editor on Linux.

**Cost.** 16% of the saves of a writer who reopens the file are needless conflicts, where 4% were. Where reads cannot be seen it is 18%, where 12% were. A place that is overwritten more than ten times keeps only its last ten wordings.
