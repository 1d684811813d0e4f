# Under `mirror`, some of a lone writer's saves become conflicts

- Class: wrong
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `an_editor_that_has_begun_a_file_corrects_it_with_no_conflict`, `so_does_one_that_stays_open_beside_grep_but_not_a_server_with_two_buffers`, `the_corrections_of_one_writer_who_reopens_the_file_stand_as_saved`

**How it shows.** It was 2 to 8% of them, and a deleted line often stays in the text.

**Cause,** by reading. [Counted reads](../counting-loads.md) cannot prove which text a save began from.

**Fix.** On Linux `mirror` [asks which process made the save](../who-made-a-save.md), so one open editor makes none beside `grep` or git.

**Left, and worse than it was,** since no line may go to a report alone. It is 16% for a writer who reopens the file, and 18% where reads cannot be seen. [To trust a new process lost lines](a-recovered-editor-deleted-lines.md).
`known_issue_over_one_save_in_twenty_of_a_writer_who_reopens_the_file_makes_a_conflict` has the earlier limit.
