# Under `mirror`, some of a lone writer's saves become conflicts

- Class: wrong
- State: partly mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `one_writer_who_reopens_the_file_corrects_and_deletes_with_no_conflict`, `so_does_one_who_has_begun_the_file`, `and_one_who_keeps_it_open_beside_grep_but_not_a_server_with_two_buffers`

**How it shows.** It is 2 to 8% of them, and a deleted line often stays in the text.

**Cause,** by reading. [Counted reads](../counting-loads.md) cannot prove which text a save began from.

**Fix.** On Linux `mirror` [asks which process made the save](../who-made-a-save.md), and that has the figures.

**Left.** Other systems tell nothing of who reads. There it is 18% now, since no line may go to a report alone. An editor that reads the file after each save costs as much.
