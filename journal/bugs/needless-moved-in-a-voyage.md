# An edit was `moved` because its passage had passed deleted text

- Class: wrong
- State: mended
- Found by: the fuzzer, in voyage 689342502
- Cases: none
- Test: `an_edit_has_not_moved_if_its_passage_only_changes_sides_with_deleted_text` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A refresh had moved a ship's passage, and its user typed on in the new place. That edit came home just where it was typed, and was `moved`.

**Cause.** A moved passage is [in place](moved-after-the-move.md) unless it has changed sides with something, and the markers of other moved text counted. A refresh keeps an insert on its side of such a marker, since the delete may come to nothing.
A re-issue puts it right after the nearest live character, and so before the marker.

**Fix.** Text that is live in either copy is compared only with other such text. What is deleted in both is compared with all, as before.

**Cost.** A few more passes over both copies at a refresh or re-issue, if something has moved before.

Seed 483950723 had [another cause](move-spread-through-an-edit-of-several-patches.md).

**Independent reading.** No false `exact` was found. Live text is still compared with all live text, and `unmoored` still finds a passage that has lost its footing, so only a pass that nobody can see is forgiven.
On real peers the script's last edit is `moved` without the fix and `exact` with it. If the passage's new neighbour is deleted too, it is `moved` in both.
The fix was also in [the random comparison](move-spread-through-an-edit-of-several-patches.md), where the one false `exact` had another cause.
