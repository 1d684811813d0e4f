# Under `mirror`, a stale save deleted a colleague's lines

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `no_line_of_a_colleagues_shows_that_an_editor_had_their_others` and its neighbours in `crates/daemon/src/files/versions/tests.rs`, and `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** An editor had a file open while a colleague added a warning. Its next save deleted that in silence, if a line had been moved, the document had been through the trash, the name had been reused, or an export or `echo >>` had come between. Such a save could also zip two entries of one form, or undo a long delete.

**Cause.** One long line counted as proof that an editor had all earlier updates, and several steps cleared the record of those.

**Fix.** A base keeps its path's versions, and what is in doubt stays under a conflict. [The decision](../mirror.md) has the cost in needless conflicts.

**The same cause.** `sed -i`, or swapping two files, doubled a colleague's line.
