# Checks that changed with pastes and marks

| Check | Change | Why |
|---|---|---|
| `Ask::is_met_by` in `rigs/lab/src/check/record.rs` | A change may leave out as many characters of the asked insert as it leaves out of the asked delete. | A replacement keeps the words that both texts have. The client still checks the text that it gives. |
| `Fleet::splice`, one case each of `web/tests/conflict-sides.test.ts` and `unsaved.test.ts`, and the colleague of `web/tests/random/run.ts` | A replacement goes as a delete and an insert. | Those tests are about text that is typed anew, which one patch no longer does. Their changes are the same as before. |
| `common`'s window of 16 tokens in tests | It holds only for that module's own tests. | The module has moved from the daemon to the protocol, so the daemon's tests use the real window. |
| `known_issue_a_paste_can_undo_a_delete_unmarked_after_several_changes`, `known_issue_one_line_that_both_add_in_different_places_is_unmarked` | They must now pass, under new names. | Both are mended. |
| `known_issue_two_replacements_in_one_word_within_seconds_are_no_conflict`, `known_issue_a_few_invented_words_stay_unmarked` | They must now pass, under new names. | Both cases are mended. |
| `known_issue_a_shipmate_delivers_an_edit_unsealed_if_its_laptop_stops_in_a_short_outage` | It is the first case of `conflicts/early.rs`, and must pass at every moment. A new known issue has letters in place of digits. | That case is mended. |
| `Voyage::sitting` in `seals/tests/voyages.rs` | A word that stands whole within a paste counts as written. | Seed 794014500 typed " v\n" while it deleted another "v", and the model called that word invented. |
| The recorded costs of the short `peak` | 11.3 bytes an edit and 22.6 million allocations, from 10.4 and 18.7. The margins follow from eight seeds, as before. | [Lasting marks](../marks-that-last.md#what-a-key-costs) cost that much with the first seed. The other seven have 10.2 to 10.8 bytes. |
