# After a rename, `edit` saved a wholly new text into another document

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `an_edit_stays_with_its_document_through_a_rename_though_every_word_changes` in `crates/daemon/tests/processes/habits.rs`

**Cause.** A file that shares no word with its renamed document is taken for a new file under a stale base. That rule, which was in no release, was also applied to `edit`'s own copy, whose base cannot be stale.

**Fix.** It is not applied there.

**Cost.** None.
