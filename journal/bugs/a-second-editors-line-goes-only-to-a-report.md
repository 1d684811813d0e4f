# Under `mirror`, a second editor's stale save can take a line out, with only a report on that laptop

- Class: lost
- State: open
- Found by: the random days
- Cases: none
- Test: `known_issue_after_a_stray_read_a_second_editors_line_goes_only_to_a_report`

**How it shows.** Two editors on one laptop have a file open. One saves a line, some program reads the file, and the other saves a like line in that place, or an older text. The first line leaves the document, with no conflict. `mirror` prints a report, and history has the line.

**Cause.** One writer who reopens the file and corrects the line leaves the same reads, writes and bytes. So any rule treats both alike.

**Tried.** Two rules that mark both. Each makes a needless conflict of 18% of that writer's saves, where 5% are allowed. [The attempt](../no-line-goes-to-a-report.md) has the figures.
