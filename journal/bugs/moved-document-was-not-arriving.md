# `export` could succeed without a document that had just been moved into a chosen folder

- Class: wrong
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_document_that_is_moved_into_a_chosen_folder_is_arriving_until_it_has_come` in `rigs/lab/tests/simulated/camps.rs`

**Cause.** `folders_arriving` asked only whether the chosen folders were held. A document that is moved keeps its identity, and is joined by itself.

**Fix.** It asks about those documents too. That costs nothing.
