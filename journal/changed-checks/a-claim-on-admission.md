# Set-ups that relied on a slow claim

A crew now [claims on its admission](../a-crew-comes-home-at-once.md). These set-ups had counted on the seconds between the two. Every demand of theirs stands.

| Test | Its set-up before | Now |
|---|---|---|
| `a_crew_that_is_cut_off_between_its_admission_and_its_claim_goes_on_syncing` | The crew caught up from the fleet, before its claim was due. | It catches up from one voter that is cut off from the others. |
| `an_edit_is_exact_if_a_shipmate_had_deleted_the_text_before_its_passage` | The ship caught up while its mate was being admitted. | Both catch up from the camp, with no council. |
| `retract_a_claim`, for two tests | It ran until the mate's first claim was denied. The mate now makes none while it waits for the ship. | It runs until the mate says that it is locked out. It also demands that a claim is retracted, which is stricter. |
| `a_voter_is_removed_though_the_peer_that_asks_has_a_claim_that_takes_minutes_to_cross` | The ship had a seat before its claim was through. | It also restarts on its admission, so that this is still so. |
| `a_peer_that_hears_before_its_sponsor_that_it_was_let_in_and_removed_again_still_returns` | The mate stayed removed, since it reached no member. | It is also cut off from the ship until that is admitted. |
| `scenarios/old-copies.toml` | The council went dark 18 s after the vessel's return, while a thin link held up its claim. | The vessel is admitted while its link is out, and reads of that once the council is dark. The dark time and the bounds are the same, and 577 old copies are merged, where 330 were. |

# A re-issue keeps its side of a fresh delete

These follow from [that fix](../bugs/a-reissued-insert-changed-sides-unreported.md), but for the last.

| Check | Before | Now |
|---|---|---|
| The model in `stranded_edits_are_reissued_as_the_model_does` | Demanded the nearest live character as the anchor. | Demands one exact anchor by the new rule. |
| The check of outcomes after each poll | Demanded `moved` of an insert before its anchor. | Also of one before its footing. The old demand of `exact` was false. |
| `an_edit_that_precedes_its_anchor_has_moved_though_its_first_character_is_deleted` | The thief was ashore, and no longer turns the text. | It is aboard. The text and the report that are demanded are the same. |
| `a_claim_does_not_foresee_a_move`, for two tests | Demanded that a delete in the last 3 s makes the passage move at least once. | Keeps those moments, and adds one so early that a checkpoint has the delete. |
| `a_delete_is_unchecked_if_cleanup_passes_its_author_again_before_that_has_caught_up` | Took it that the camp reads of a removal within a second of the base. | Waits until it has. |
