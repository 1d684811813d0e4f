# What the program deletes by itself

**The problem.** Storms of faults lost no saved text, and yet independent tests found many losses. Nearly all came from a feature that itself deletes, and did so on a guess.
So each such place is listed here, with what it takes for proof. The list comes from a search for every deletion of a slot or file, and for every change that no client asks for.
It leaves out caches, drafts, locks, and the council's own state.

A **rule** is in `crates/rules`, and its test fails when that rule is dropped. A place without one has a test of its outcome, but no switch shows that the test needs the proof.

## Text and documents

| What goes | Where | Proof | Rule | Test |
|---|---|---|---|---|
| The text of an emptied document | `names/trash.rs` | Its characters are the very ones that a person deleted, and every member has acknowledged the line. | `EmptyOnlyWhatWasSeen` | `random_emptyings_take_only_what_was_seen` |
| The same after 30 days | `names/trash.rs` | The same, by the fleet's age. A line from before folder format 10, or one for a successor, has only the hash of the text. | | `the_trash_keeps_a_document_for_thirty_days_whatever_the_clocks_say` |
| A removed peer's copy of it | `names/rescue.rs` | It has not worked on it. Otherwise the text is put back. | `HandBackEmptied` | `a_removed_ship_gets_back_the_whole_of_an_emptied_document_that_it_has_edited` |
| A dropped folder | `peer/folders.rs` | A cut has its edits, none is stranded, and a confirmed full peer has just said that it has as much. | `LeaveWhenCut`, `LeaveUnstranded`, `LeaveOnWord` | `leave_when_cut`, `a_removed_peer_issues_its_edits_again_before_it_drops_their_folder`, `random_drops_beside_old_and_empty_disks_lose_nothing` |
| Written-off edits | `repair/write_off.rs` | Every peer that can return lacks them, or an operator will not wait. A holder reports the text, and [puts it back](putting-text-back.md). | `PutBack`, `PutBackOnce`, `PutBackOnProof` | `a_cut_is_not_given_up_while_a_member_that_may_hold_it_is_away`, and `homecoming.rs` |
| Text that a write-off brought back | `recovery/unfinished.rs`, `repair/homecoming.rs` | A person had deleted those very characters, and what was typed in their place stands. | | `nor_are_backspaces_whose_new_text_was_typed_after_them`, `a_replacement_and_a_whole_document_come_back` |
| The late target of a delete | `recovery/unfinished.rs` | A person's delete names it. | | `an_unfinished_delete_outlasts_the_name_of_its_document` |
| A document that is given up | `repair/give_up.rs` | An operator asked, and the council agreed. Every peer reports its text. | | `a_peer_that_turns_up_with_a_document_that_was_given_up_agrees_and_keeps_its_text` |
| A revoked peer's edits | `recovery/withdraw.rs` | The council revoked it, and no cut has them. They are reported. | `RevokedEditsDie` | `a_revoked_peer_gets_its_edits_back_with_their_text` |
| Stranded changes and their old copy | `recovery/reissue.rs` | The journal has them again in the same commit, or their text is reported. | | `only_a_release_or_a_give_up_lets_go_of_stranded_changes` |
| A text that differs from a neighbour's | `Replica::install` | None: nobody can know which is right. It is reported whole. | | `after_a_revert_that_nothing_proves_the_odd_peer_takes_the_others_text_and_puts_its_own_line_back` |
| A reverted peer's changes | `recovery/revert.rs` | The fleet has the same text under the same ids, and no stub speaks against it. Two lives that write the same line pass for one. | | `a_revert_that_leaves_no_sign_keeps_both_texts` |
| One of two equal settlements or restores | `seals/copies.rs` | Their seals show that neither author had the other, and the other stands untouched. A person who deletes that one has the spare typed anew. | | `a_restore_deletes_no_typing_that_reads_like_its_own`, `one_of_two_restores_is_left_if_a_person_deletes_one_while_their_authors_delete_the_other` |
| Part of a text that another has put back | `repair/survivor.rs` | This peer's copy had deleted the very characters that it stands for. | | `one_holders_corrections_stand_whichever_puts_the_text_back` |
| Stranded text that came home to the wrong place | `repair/survivor.rs` | This peer has won its claim, and types it again in the same commit. | | `the_edits_of_two_ships_stand_in_their_places_in_an_emptied_document_whichever_returns_first` |
| Text that a fork's abandoned side had deleted | `abandoned.rs` | An operator asked. That side had those ids and does not show them, and neither an emptying nor a restore explains that. | | `neither_a_retyped_passage_nor_a_blank_document_undoes_work_on_this_side` |
| The original of text that was brought home | `recovery/unfinished.rs` | This peer has typed those very characters again. | | `text_that_was_brought_home_stands_once_when_a_member_carries_it_in_too` |
| Markers | `cleanup` | Every member has acknowledged the delete, and this peer holds that cut. | `HoldBeforePurge`, `DeferPurge` | `hold_before_purge`, `defer_purge` |

## This peer's disk

| What goes | Where | Proof | Rule | Test |
|---|---|---|---|---|
| A log | `store/commit.rs` | The blobs that replace it are synced, and their head and its changes read back. | `ReadBackBeforeEmptying` | `no_flush_empties_the_log_that_has_the_last_copy_of_an_edit`, `the_older_log_is_kept_until_a_sound_head_stands_for_it` |
| The older log, and layers without a head, at a start | `store/recovery.rs` | Their sound changes are in a sound journal, or are stranded in the same commit. | `SalvageLeftovers` | `a_start_takes_a_damaged_edit_from_the_older_log`, `an_edit_that_came_after_the_store_lost_its_head_is_carried_without_its_author` |
| Unlisted segments | `documents/segments.rs` | Every list was read, or their text is reported. | `KeepUnlisted` | `the_text_of_segments_whose_list_is_lost_is_handed_back` |
| A document that has lost its name | `repair/startup.rs` | Its text is reported in the same commit. | | `a_document_that_has_lost_its_name_is_handed_back_without_what_was_deleted_unanswered` |
| Unreadable logs or blobs | the node's `disk/aside.rs` | They are first set aside in a folder that is never deleted. | | `logs_that_are_given_up_are_set_aside` |
| A folder that `init` or `join` left unfinished | the node's `folder/unfinished.rs` | Its mark shows that no peer has run on it. | | `a_peer_that_was_left_unfinished_cannot_run_and_can_be_made_again` |

## History and users' files

| What goes | Where | Proof | Test |
|---|---|---|---|
| A document's history | `erasures.rs` | An operator's order or an emptying, once this peer shows the edits that it names. | `an_erasure_leaves_nothing_in_any_file_and_happens_once` |
| The oldest versions | the node's `chronicle/shelves.rs` | The history is at its configured cap. | `at_the_cap_the_oldest_goes` |
| An exported or mirrored file | the daemon's `files/bases/replacing.rs` | It is first moved aside, and goes once nothing can write to it and it equals its base. | `a_mirror_follows_new_files_names_the_trash_and_a_restart` |

## Losses that remain

| Loss | Whether a fix is possible |
|---|---|
| Two damaged sectors cost more than they held ([parity](parity-and-copies.md)). | The destroyed bytes cannot be had, nor what was compressed with them. The older log and [later segments](bugs/sound-segments-went-with-a-damaged-one.md) are salvaged. |
| Damage to both copies of the last commit looks like a torn write. | One disk cannot tell the two apart: their bytes can be the same. A neighbour that has the edit sends it again. At sea an edit is called saved with no neighbour to witness it. |
| Two lives of a reverted machine write the same line at one place. | None without a sign of the revert: both lives make the same bytes. Fresh randomness from the system in each change would be such a sign, and has not been tried. |
| After a lost disk, a new edit repeats the id and the text of an earlier one. | None. The request is the same as a retry, byte for byte, and a retry must not take effect. |
| Every member's copy of a retired author's delete is destroyed. | An operator can `bring-home` its folder. To take edits from a retired key unasked is what retiring exists to prevent. |
