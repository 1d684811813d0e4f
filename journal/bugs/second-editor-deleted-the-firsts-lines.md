# A second editor, or a file that was begun anew, deleted lines that it never had

- Class: lost
- State: mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `a_second_editors_like_entry_is_not_taken_for_a_rewording` in `crates/daemon/src/files/versions/tests.rs`

**How it showed.** Two editors each added a last line, and the later save deleted the other's. `rm log; echo x >> log` left the document with one line.

**Cause.** Any line that had been typed in this folder could be deleted by any save.

**Tried.** Rules on the bytes. A second editor's like entry then passed for a rewording.

**Fix.** `mirror` [counts loads](../counting-loads.md). A line that one of them lacked stays, or is a conflict's side. A file that a look has missed, and that lacks most of its base, deletes nothing.
