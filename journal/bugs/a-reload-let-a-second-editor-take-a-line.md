# After one editor had reloaded, the other's stale save took its line

- Class: lost
- State: mended
- Found by: an independent test on real peers, before any release had it
- Test: `a_stray_read_between_two_editors_saves_hides_no_conflict`, `a_like_line_that_a_second_editor_has_replaced_can_be_put_back_after_its_conflict_has_ended`, and the random days

**How it showed.** A and B load a file. A adds a line, saves and reloads. B adds another, and saves. A's line left the text in 11 of 70 short sequences. After further saves it was in no side or report either, in 7 of 80. 1018d544 lost none.

**Cause.** A read since the line came made deletion the likelier side, so only a conflict's side kept the line. Later saves ended that side. The oracle excused any line that a side had quoted.

**Fix.** A line that was added, and that the save does not reword, stays in the text under its conflict. Both sets of sequences then lost none. A lone writer has no more conflicts, but in more of them the deleted line is still there.

A line that the save rewords leaves the text, and was kept only by its side too. It now also gets a report, which lasts until it is put back. The oracle takes no side for an excuse, and ends each day by putting every report back.
To keep both wordings in the text would instead have overruled one save in 40 of a lone writer who reopens the file.
