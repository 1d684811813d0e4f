# Set-ups that relied on a slow claim

A crew now [claims on its admission](../a-crew-comes-home-at-once.md). Four set-ups had counted on the seconds between the two. Every demand of theirs stands.

| Test | Its set-up before | Now |
|---|---|---|
| `a_crew_that_is_cut_off_between_its_admission_and_its_claim_goes_on_syncing` | The crew caught up from the fleet, before its claim was due. | It catches up from one voter that is cut off from the others. |
| `an_edit_is_exact_if_a_shipmate_had_deleted_the_text_before_its_passage` | The ship caught up while its mate was being admitted. | Both catch up from the camp, with no council. |
| `retract_a_claim`, for two tests | It ran until the mate's first claim was denied. The mate now makes none while it waits for the ship. | It runs until the mate says that it is locked out. It also demands that a claim is retracted, which is stricter. |
| `scenarios/old-copies.toml` | The council went dark 18 s after the vessel's return, while a thin link held up its claim. | The vessel is admitted while its link is out, and reads of that once the council is dark. The dark time and the bounds are the same, and 577 old copies are merged, where 330 were. |
