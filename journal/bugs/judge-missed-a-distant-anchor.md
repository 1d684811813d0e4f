# The judge missed the anchor of a moved edit, beyond six deleted characters

- Class: promise
- State: mended
- Found by: the check from outside, seed 715610235 at 14b8a757
- Cases: none
- Test: `the_anchor_of_a_moved_insert_may_be_beyond_the_recorded_characters_if_those_are_deleted` in `rigs/promises/src/judge/tests/mod.rs`. `an_edit_whose_anchor_is_deleted_follows_the_nearest_text_on_its_left_past_its_right_neighbour` in `rigs/lab/tests/simulated/withdrawals.rs` shows what the peers did

**How it showed.** As `between-neighbours`: a `moved` edit stood some 45 characters beyond a live one that had been on its right.

**Cause.** The fault was the judge's. The shore had deleted the eight characters to the edit's left. The ninth belonged to a stranded passage that went elsewhere, and was reported as `moved`. The edit stood right behind it in every text from then on.
That is "the nearest place left" of the promise, and what [the protocol](../../docs/protocol.md) says. The judge allows it, but looked for the anchor only among the six characters that a client records.

**Fix.** If all those are deleted, it looks further in the first text that showed the edit to its author, still behind those six, as far as the first character that nobody deletes. [The other conditions stand.](../changed-checks/distant-anchors.md)

**Cost.** None. The peers are unchanged.
