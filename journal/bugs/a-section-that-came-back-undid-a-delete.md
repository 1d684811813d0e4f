# Text that left a file and came back undid a delete made at sea

- Class: lost
- State: mended
- Found by: an independent test of habits with files
- Cases: `checkout_and_back_undoes_a_delete_at_sea`
- Test: `a_last_section_that_leaves_a_file_and_comes_back_does_not_undo_anothers_delete_in_silence` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Someone checked out an older branch in a mirror, and then their own. A line that a ship had deleted was back, with no conflict.

**Cause.** The lines came back at the end of the text, and an author kept no wording of what it appended.

**Fix.** It keeps several lines that it appends at once, in a document that it also corrects. They then [dispute the delete](a-restore-undid-a-delete-made-at-sea.md).

**Cost.** Those wordings lie on its own disk for 30 days.
