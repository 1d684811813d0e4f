# Checks that changed with pastes and marks

| Check | Change | Why |
|---|---|---|
| `Ask::is_met_by` in `rigs/lab/src/check/record.rs` | A change may leave out as many characters of the asked insert as it leaves out of the asked delete. | A replacement keeps the words that both texts have. The client still checks the text that it gives. |
| `Fleet::splice`, one case each of `web/tests/conflict-sides.test.ts` and `unsaved.test.ts`, and the colleague of `web/tests/random/run.ts` | A replacement goes as a delete and an insert. | Those tests are about text that is typed anew, which one patch no longer does. Their changes are the same as before. |
| `common`'s window of 16 tokens in tests | It holds only for that module's own tests. | The module has moved from the daemon to the protocol, so the daemon's tests use the real window. |
| `known_issue_a_paste_can_undo_a_delete_unmarked_after_several_changes`, `known_issue_one_line_that_both_add_in_different_places_is_unmarked` | They must now pass, under new names. | Both are mended. |
