# A few random days in a mirrored folder still go wrong

- Class: lost
- State: open
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `known_issue_a_line_that_two_editors_type_is_no_proof` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** Of 20,000 fresh seeds, 24 failed. After two more fixes, and with no checkouts of blank files drawn, 13 of those still do: 300551, 301696, 302235, 302848, 307860, 308585, 308660, 308984, 308995, 313982, 314429, 316554, 317755. Those that were read are of these kinds:

- Two editors in one folder type the same line. The second then seems to follow the first, and deletes the first's other new lines.
- A checkout, or a second editor, takes out lines that a stale save had carried into another document.
- A colleague adds a twin of a line, the file is removed and comes back, and a stale save deletes the twin.
- An editor adds to the end of a file at the very moment of an update, and its next save doubles that.
- A save pauses over an empty file of a reused name, and brings another document's lines in with no conflict.
- A stale save that pauses moves a line which a colleague has deleted, and that is back with no conflict.

**Cause.** In the first two, one person could have saved the same bytes on purpose. The others were not traced to the end.

**Tried.** An equal line is no proof if the save also has several lines from before it. That mended only some.
