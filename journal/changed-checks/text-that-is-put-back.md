# Checks of text that is put back

These pinned down that written-off or emptied text stays out of its document. [It now goes back](../putting-text-back.md). A second reading asked for the count of characters and the test of retries below, which have not been read since.

- The simulator's checker fails any change that no client asked for. It now allows one that inserts only characters of written-off edits, or of an emptied document, and deletes only
  what a written-off edit had deleted. Each character may go back only as often as it was taken.
- `an_operator_gives_a_cut_up_and_the_ship_that_had_it_puts_its_text_back` and `a_ship_is_told_that_a_write_off_has_undone_a_delete_that_it_had_in_a_preview`
  demand the whole text in place of the part. They demand the same reports.
- The tests in `mending.rs` that use `write_off_without_the_author` are about reports and retries while the text stays lost. They are unchanged, and run with the rule `PutBack` dropped. `a_retry_does_not_double_an_edit_that_was_written_off_and_put_back` tries retries with it.
- The outside judge fails any loss on an undamaged peer. It now allows as many as that peer lists of the kind `emptied`, if it was ever removed.
