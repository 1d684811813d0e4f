# A second editor, or a file that was begun anew, deleted lines that it never had

- Class: lost
- State: partly mended
- Found by: the random days of a mirrored folder
- Cases: none
- Test: `a_second_editor_does_not_delete_what_the_first_has_added` in `crates/daemon/src/files/versions/tests.rs`, and `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` in `crates/daemon/tests/processes/mirror_days/mod.rs`

**How it showed.** Two editors each added a last line, and the later save deleted the other's. `rm log; echo x >> log` left the document with one line.

**Cause.** Any line that had been typed in this folder could be deleted by any save.

**Fix.** Such a line goes only if the save has a line from the same save or a later one, rewords it, replaces what it had replaced, or is an exact undo. A file that a look has missed, and that lacks most of its base, deletes nothing. A lone writer [pays with a few conflicts](../mirror.md).

**Left.** If the second editor's line has two thirds of the first's words, or begins alike and has half, and has no other time or date, it passes for a rewording, and replaces it: `known_issue_a_second_editors_like_entry_is_not_taken_for_a_rewording`. One person who corrects that line saves the very same bytes.
