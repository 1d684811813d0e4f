# Rows that end in a carriage return alone conflicted, and each choice dropped the other site's

- Class: wrong
- State: partly mended
- Found by: an independent test of the clients
- Test: `nor_do_rows_that_end_in_a_carriage_return_alone`, `known_issue_such_a_row_that_one_moves_and_another_deletes_is_back_with_no_conflict`

**How it showed.** Two sites appended such rows to one log while apart. All of them were one conflict, and each side had only its own site's rows.

**Cause.** For seals, a line began only after a line feed. So these were two wordings of one line, and no entries.

**Fix.** A line also begins after a carriage return that no line feed follows. A conflict's line number, and the rules about headings, still count line feeds.

**Left, and in one way worse.** So do the rules for moved lines and for choices. A second independent test made four edits to each of 400 such texts: false conflicts fell from 367 to 116, and choices that drop a row from 377 to 74.
But a row that one moves and another deletes is now back with no conflict, where the whole text used to be one.
