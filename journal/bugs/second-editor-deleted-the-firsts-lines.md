# A second editor, or a file that was begun anew, deleted lines that it never had

- Class: lost
- State: mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `the_same_saves_are_plain_edits_of_one_editor_and_a_conflict_of_two` in `crates/daemon/tests/processes/mirror_loads.rs`, and `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** Two editors each added a last line, and the later save deleted the other's. `rm log; echo x >> log` left the document with one line.

**Cause.** Any line that had been typed in this folder could be deleted by any save.

**Tried.** Rules on the bytes let such a line go if the save reworded it, undid it exactly, or had another line from the same save. A second editor's "Wind 12" then replaced the first's "Wind 10" in silence.

**Fix.** `mirror` [counts loads](../counting-loads.md). If one of them lacked the line, that line stays, is a side of a conflict, or is in a report from which one command puts it back.
A file that a look has missed, and that lacks most of its base, deletes nothing.
