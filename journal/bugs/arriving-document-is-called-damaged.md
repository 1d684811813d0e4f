# Deleting a document that is arriving answers `damaged`

- Class: wrong
- State: mended
- Found by: a reading of the code
- Cases: none
- Test: `a_document_that_is_arriving_is_not_called_damaged_when_it_is_to_be_deleted` in `rigs/lab/tests/simulated/camps.rs`

**Cause.** An arriving document lacks its base as a damaged one does, and each caller told the two apart by itself, with one of three tests. The one that files names used none.

**Fix.** `Presence` (`documents/presence.rs`) is the one answer: not held, arriving, damaged or here. It replaces `is_arriving` and `is_away`. The deletion answers `joining`.

**Left.** On disk both are still "incomplete", since the same repair fetches them.
