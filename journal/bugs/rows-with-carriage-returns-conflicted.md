# Rows that end in a carriage return alone conflicted, and each choice dropped the other site's

- Class: wrong
- State: mended
- Found by: an independent test of the clients
- Test: `nor_do_rows_that_end_in_a_carriage_return_alone`

**How it showed.** Two sites appended such rows to one log while apart. All of them were one conflict, and each side had only its own site's rows.

**Cause.** For seals, a line began only after a line feed. So these were two wordings of one line, and no entries.

**Fix.** A line also begins after a carriage return that no line feed follows. A conflict's line number, and the rules about headings, still count line feeds.
