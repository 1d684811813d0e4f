# With no receipt, `import` guessed wrongly whether a failed import was saved

- Class: wrong
- State: mended
- Found by: an independent tester of [the fix for a refused import](refused-import-took-effect-later.md), on real peers
- Cases: `line_of_an_unnoted_import_is_doubled`, `line_of_an_unnoted_import_is_not_taken_back`, `refused_import_brings_back_a_deleted_line`
- Test: `a_file_that_changed_after_an_unanswered_import_is_left_to_the_peer_that_has_the_receipt` and `nor_when_the_next_import_is_on_another_peer` in `crates/daemon/tests/processes/files.rs`

**How it showed.** An import fails, its file is changed again, a colleague works on the same lines, and the next import is on another peer. One that comes a day later takes the same path.

- The edit was saved, and the colleague reworded one of its lines. It is taken for unsaved, with a warning. So another line that it added stands twice, or stays though the file has dropped it. This is new with that fix.
- The edit was refused, and the colleague deleted the same line as it did. It is taken for saved. So the file, which was put back, brings the line back with no warning. This is what is left of the old bug.

**Cause.** Without a receipt, only the texts were compared. In the second form they are the very same as if the edit had been saved, so no comparison can tell.

**Fix.** The guess is gone. Such a file is refused, and the error names two ways on: the first peer within a day, or a new export into which the changes are copied.
It is taken only if the document already equals it, and no other text can be on its way from that import.

**Cost.** The changes must be copied by hand, even where the guess would have been right. So it is after an unanswered `--replace`.
A file that is unchanged, or has only ever grown at its end, still asks for the first edit, and is merged by its text as before: a line that a colleague has rewritten can then come in again, with a warning.

**Independent reading.** The three cases fail before the fix and hold with it. On two real peers, 48 mixes of a first change, a colleague's and a later one were imported on each.
All 32 refusals left the document as it was, and the first peer then took the file. Only [a file that is unchanged or has only grown](unanswered-import-is-made-again.md) gave another text than the receipt does. A wait of a day was not tried.
