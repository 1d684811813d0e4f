# A last row that `import` has corrected can run into a colleague's new one, under a conflict

- Class: wrong
- State: open
- Found by: an independent test of the clients
- Test: `known_issue_a_corrected_last_row_loses_its_line_end_when_a_colleague_appends_one_and_deletes_it`

**How it shows.** While apart, one person corrects the last row of a table by a file. Another appends a row, and deletes the one before. It reads `11:00,18,SW12:00,20,S`, under a conflict.

**Cause.** An import [leaves the document's last line end in place](../import-by-lines.md#wrong-guesses), and types none. The other's delete takes that one.

**Tried, and undone.** To type each line with its own end. That mends this case. On three real peers 42 late edits then met an import of the last line, and 39 were marked, where all had been. The other three were whole new lines, which seemed harmless.
But the late words then stand behind the last line end. A second independent test appended an entry, which ran into them and ended their conflict, in 10 of 12 runs. Garbled text with no mark is worse, so `so_is_one_in_the_last_line` now demands that line end.

**The choice** in that conflict deleted the appended row. It is withheld now, since it would bring back a line end where the passage has one behind it. Only the case `choice_deletes_an_appended_row` shows that, on real peers.
