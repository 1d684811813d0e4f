# Checks that changed with the replay of saved changes

| Check | Change | Why |
|---|---|---|
| `known_issue_a_thiefs_delete_in_a_ships_new_text_comes_home` | Replaced by `a_thiefs_deletes_in_new_text_stay_behind_and_so_does_its_rename` | It expected the fault. Its thief never restored the council, which every capture begins with. The new one's does. |
| `known_issue_a_garbled_number_that_is_put_back_has_lost_its_conflict` | Now `a_garbled_number_that_is_put_back_keeps_its_conflict` | It expected no conflict. It now demands one, with both sides. |
| `known_issue_a_rename_on_the_abandoned_side_is_only_named` | Now `a_rename_on_the_abandoned_side_comes_home` | The same body, no longer expected to fail. |
| `finishes_a_delete` in `rigs/lab/src/check/document.rs` | An own change that was never answered and that nobody holds no longer excuses a delete | Stricter. In `--deletions` seed 861000317 a power cut took a put-back, and the peer made it again. Its delete passed for finishing the lost one, so the moved text was not counted, and its insert was called invented. The text was right. |
| `Fleet::retry` in `rigs/lab/src/fleet/client.rs` | If the peer's receipts are harmed in the middle of a round of retries, the rest are judged as after any harm | In `--bad-disks` seed 862002142 one retry made the peer start again, and that start found a document nameless. `harm_receipts` then marked an empty list, since the round had taken the edits out of it. So `Joining`, which it allows, failed the seed. |
