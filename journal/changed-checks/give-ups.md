# Changed checks: give-ups, write-offs and the only holder of a cut

| Commit | What changed | Verdict |
|---|---|---|
| 6b54c8c | The story `lone_voter_damage` had an operator restore the council, and M7 allowed it. | **Weaker**: F1 says "with no operator". Undone, and [the bug](../bugs/rebuilt-table-passed-for-a-copy.md) mended. |
| 774db79 | `give_up_of_a_large_document` restored the council if `status` asked. | It failed on the old program, but is no longer needed. Undone. |
| 32bcebc | `give_up_drops_a_carried_log` keeps a member away, so that the log is not mended first. | As strict: the demand is the same, and it fails on the old program. |
| 983a01c | `a_lone_voter_that_loses_an_edit_of_its_cut_gets_the_others_back_when_it_gives_up` starts the ship later. | As strict: it still demands the exact text, before the give-up and in its report. |
| 83eb134 | `a_missing_file_loses_nothing_or_is_known_to_be_a_loss` expects `Names`, not `Blobs`. | As strict: one exact verdict, and the graver one. |
| 983a01c | The checker excuses a void edit from being held, from a report of its dropping, and from a true outcome. | **Weaker** for edits that were written off, which needed no excuse before. Now only for those that an operator gave up. |
| 983a01c | In a document that was given up, any peer may report a loss, and no retry is sent across the give-up. | Histories without a give-up are judged as before, and no other was drawn. A false report of a lost edit to the new text would pass. |
| 983a01c | Guessed places are excused by document, and lost reports one by one. | Stricter. |

The reader's own change: two tests in `crates/daemon/tests/processes/losses.rs` no longer restore the council after damage, which is stricter.

A later reader's verdict on 8bc114f: stricter on losses, since a give-up no longer excuses one of kind `edit` or `text`. Its new reason for `refused` names all the ids that were given up, also those in a cut.
But members hold those, so such a refusal still fails by another rule. As strict.

`known_issue_a_give_up_that_outlasts_its_command_…` is now `…_its_process_…`, and restarts the peer, since the case with no restart is mended and tested on real processes.

Another reader's verdict: as strict, with the same demand. But the simulator has nothing that puts the text back, so that test fails with or without the restart, and would not notice a mend in the daemon.
The test on real processes proves the fix only in runs in which the first request reached the council.

23e1f649 added two cases to `known.py`, `late_give_up_doubles_its_text` and `large_claim_hides_a_living_council`, which `open.txt` expects to fail.

A last reader's verdict: nothing is weaker, since no other check changed with them. In one run each, both were broken by the fault that they name, and both held without their triggers.
The second takes any refusal or time-out for the right answer, so when it holds it shows only that no restoration was accepted.
