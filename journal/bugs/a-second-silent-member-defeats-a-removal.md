# A removal frees no markers while a second member is silent

- Class: promise
- State: open
- Found by: an independent test at full size
- Cases: none
- Test: `to_free_a_removed_peers_markers_at_once_withdraws_edits_that_a_silent_member_has` in `rigs/lab/tests/simulated/returns.rs`. `known_issue_a_removal_frees_no_markers_while_a_second_member_is_silent` in `rigs/lab/tests/simulated/returns.rs` is expected to fail

**How it shows.** A policy of one week can then keep two weeks of markers.

**Cause.** `stable_limit` counts the removed peer's row until all members have acknowledged the removal.

**Tried.** To stop counting that row at once, as `Policy::awaits_hand_in` can. The markers then go. But if the two silent members have met, the removed one's edits die on the other, with all that its user has typed on from them.
That breaks the promise that a member in good standing never has an edit withdrawn, and the council cannot tell whether they have met. So the markers stay. Only those between the two members' rows are at stake, since the second holds up the rest anyway.
