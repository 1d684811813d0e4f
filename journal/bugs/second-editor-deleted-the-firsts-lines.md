# A second editor, or a file that was begun anew, deleted lines that it never had

- Class: lost
- State: mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `the_same_saves_are_plain_edits_of_one_editor_and_a_conflict_of_two` in `crates/daemon/tests/processes/mirror_loads.rs`

**How it showed.** Two editors each added a last line, and the later save deleted the other's. `rm log; echo x >> log` left the document with one line.

**Cause.** Any line that had been typed in this folder could be deleted by any save.

**Tried.** Rules on the bytes. A second editor's like entry then passed for a rewording.

**Fix.** `mirror` [counts loads](../counting-loads.md). A line that one of them lacked stays, or is a conflict's side. A file that a look has missed, and that lacks most of its base, deletes nothing.
