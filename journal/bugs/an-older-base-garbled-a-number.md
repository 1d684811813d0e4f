# An edit with an older base made "58 psi" of 48 and 55, with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Cases: `edits.py edit_with_a_base_garbles_a_number_unmarked`
- Test: `two_changes_to_one_sentence_are_a_conflict_in_which_each_can_be_chosen`, and the others in `rigs/lab/tests/simulated/conflicts/bases.rs`

**How it showed.** A client read "45 psi". A colleague's 48 arrived. The client sent its 55 with the `base` that it had read, and every peer showed "58 psi", unmarked.

**Cause.** The patches were carried over the unseen changes, and then sealed like any others. Seals see only the present text, so the merged word passed for the author's.

**Fix.** A view keeps the last 1,024 characters that were deleted from it, so the client's wording is known. Where both have changed one sentence, the edit is a conflict from the start, with both wordings.
If that wording is no longer known, the edit gets 409. [The decision](../ways-in.md) has the options and costs.
