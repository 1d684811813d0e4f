# An edit was `moved` because another part of its anchor's edit had followed a move

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 483950723
- Cases: none
- Test: `an_edit_does_not_follow_a_move_that_another_part_of_its_anchors_edit_has_made` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** A shipmate's edit typed in several places, and one was in a passage that moved. An edit in one of the others, at the far end of the document, was `moved` though it had kept its place.

**Cause.** [Followers](follower-called-exact.md) were found by whole changes: if one insert went along, so did all that hung on any of them.

**Fix.** They are found by inserts. A change is still `moved` if any of its inserts goes along.

**Cost.** None. A claim names whole changes, so if one insert has itself lost its anchor, what hangs on the others is still `moved`. `docs/protocol.md` says so.
