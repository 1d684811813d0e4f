# Bugs

One file for each bug that has been found since 0d7b917:
957 mended, 77 partly mended, 58 open, and 8 that no program can mend.
Cases that share one cause are one bug. Each file names all its tests and cases.
`make cases` runs the cases, and expects those of [open.txt](../../rigs/cases/open.txt) to fail.
Tests that are expected to fail have "known issue" in their names.
`rigs/bug_index.py` writes this page.

| Bug | Class | State | Test or case |
|---|---|---|---|
| [A laptop with some folders can list a collision that the others do not](a-camp-lists-a-collision-that-full-peers-do-not.md) | wrong | open | `only_a_camp_lists_a_collision` |
| [A change that both sides made stands twice](a-change-that-both-made-is-doubled.md) | wrong | open | `known_issue_a_change_that_both_made_is_doubled` |
| [Under `mirror`, a correction after a stale save stands beside the old line](a-correction-after-a-stale-save-is-doubled.md) | wrong | open | `known_issue_the_correction_of_a_line_that_has_outlasted_a_stale_save_stands_beside_it` |
| [For a while, a returning ship lists moved attachments nowhere, and calls its list complete](a-returning-ship-lists-moved-files-nowhere.md) | wrong | open | see its file |
| [A ship's edit lands at the end of a text that was wiped and restored](an-edit-lands-after-a-restored-text.md) | wrong | open | `known_issue_a_ships_words_land_at_the_end_of_a_text_that_was_wiped_and_restored` |
| [A last row that `import` has corrected can run into a colleague's new one, under a conflict](an-imported-last-row-ran-into-the-next.md) | wrong | open | `known_issue_a_corrected_last_row_loses_its_line_end_when_a_colleague_appends_one_and_deletes_it` |
| [A backup brings back an unanswered edit that has been retried since](backup-brings-back-an-unanswered-edit.md) | wrong | open | `a_backup_that_brings_back_an_unanswered_edit_reports_both_copies_and_deletes_neither` |
| [`bring-back` moves or deletes a folder's attachments, and leaves its documents](bring-back-parted-attachments-from-their-documents.md) | wrong | open | `known_issue_a_revoked_peers_rename_of_a_folder_comes_back_only_for_its_attachments` |
| [`bring-home` moves or deletes the attachments of a document that stays](bring-home-parted-attachments-from-their-documents.md) | wrong | open | `known_issue_a_document_that_stays_in_a_folder_loses_its_attachments_when_the_other_side_comes_home` |
| [Some leads from testing the fixes of 0.13.0 were not traced](leads-of-the-fixes-of-0-13.md) | wrong | open | see its file |
| [A ship's new document joins one that once had its name](new-document-joins-a-renamed-one.md) | wrong | open | `known_issue_a_new_document_joins_one_that_was_made_under_its_name_and_renamed_meanwhile` |
| [Some old runs gave wrong results, and were never traced](old-runs-with-wrong-results.md) | wrong | open | `only_a_camp_lists_a_collision` |
| [Peers at rest can give one conflict two ids](peers-at-rest-give-a-conflict-two-ids.md) | wrong | open | see its file |
| [Three fresh seeds leave a needless conflict](rare-needless-conflicts-of-fresh-seeds.md) | wrong | open | `known_issue_three_fresh_seeds_leave_a_needless_conflict` |
| [`restore` could not tell the text in a peer's first second](restore-could-not-tell-a-peers-first-second.md) | wrong | open | `the_time_that_history_prints_undoes_all_of_a_scripts_work` |
| [For a moment, a shipmate showed two edits of one author in the wrong order](shipmate-shows-a-passing-order.md) | wrong | open | `a_shipmate_turns_two_passages` |
| [Smaller misses that have no file of their own](smaller-misses.md) | wrong | open | `known_issue_a_time_can_go_unanswered_though_an_answer_is_owed` |
| [Two inserts changed sides on a third peer, with only a notice](stranded-inserts-change-sides-on-a-third-peer.md) | wrong | open | `known_issue_no_author_is_told_that_two_inserts_have_changed_sides_on_a_third_peer` |
| [A removed camp that goes on typing needs more than three exchanges of parcels](a-camp-that-types-needs-more-exchanges.md) | hang | open | `known_issue_a_removed_camp_whose_two_laptops_type_during_every_exchange_stays_rejoining` |
| [A disk without sparse files is full before the peer expects it](a-disk-without-holes-fills-early.md) | hang | open | `a_volume_without_holes_is_full_too_soon` |
| [While two copies of one folder run, cleanup waits](cleanup-waits-while-two-copies-run.md) | hang | open | `known_issue_cleanup_goes_on_while_two_copies_of_a_folder_run` |
| [While its API was being filled, a peer gave no answer within 8 s](crowded-api-gave-no-answer-in-time.md) | hang | open | see its file |
| [On a FUSE file system, each new mount makes the folder count as a copy](each-mount-of-fuse-makes-a-copy.md) | hang | open | `a_new_mount_of_fuse_makes_a_copy` |
| [An early joiner was admitted late, and answered searches while it was `joining`](early-joiner-waits-and-answers-searches.md) | hang | open | see its file |
| [Both cases of half a backlog do not end in 15 minutes](half-a-backlog-cases-time-out.md) | hang | open | `endless_line_at_sea_slows_each_append` |
| [Some old seeds and soaks hung, and were never traced](old-seeds-that-hung.md) | hang | open | `a_wait_for_a_quorum_outlasts_its_advice` |
| [After a restore of a large text with many conflicts, one turn takes 8 s](one-review-of-a-large-crossed-text-stalls.md) | hang | open | `a_restore_of_a_large_crossed_text_stalls_a_bystander` |
| [A restored voter that restarts makes a council of copies wait for an operator](restarted-copy-waits-for-an-operator.md) | hang | open | `copies_wait_for_an_operator_even_with_a_newer_ledger_and_after_a_restart` |
| [Three of seven runs with folders missed a time limit under load](runs-with-folders-fail-to-keep-time-under-load.md) | hang | open | see its file |
| [At 2 kbit/s, a fleet with many crossed edits takes hours to catch up](seals-outrun-a-thin-link.md) | hang | open | `known_issue_a_fleet_with_many_seals_catches_up_in_ten_minutes_at_2_kbit` |
| [Peers that could reach each other do not link, on some paths](some-paths-pass-nothing.md) | hang | open | `known_issue_shipmates_whose_network_drops_udp_make_no_tunnel` |
| [The council stalls if one of two voters goes just as a third is seated](third-voter-waits-for-the-second.md) | hang | open | `a_third_voter_that_is_not_yet_confirmed_names_the_one_that_it_waits_for` |
| [A write-off waits for a holder that reaches only a shipmate without its folder](write-off-waits-for-a-cut-off-holder.md) | hang | open | `a_write_off_waits_for_a_holder_that_reaches_only_a_shipmate_without_its_folder` |
| [A member with a changed program can write in anyone's name](text-is-not-signed.md) | security | open | `known_issue_a_member_with_a_changed_program_writes_in_anothers_name` |
| [Users who never hold back keep an overloaded fleet busy for minutes after their load](a-flood-outlasts-the-overload-scenario.md) | promise | open | `a_flood_is_not_over_three_minutes_after_its_load` |
| [Returning ships' edits take two to three times as long as they need](a-removed-ships-return-is-slow.md) | promise | open | `scenarios/target.toml` |
| [A removal frees no markers while a second member is silent](a-second-silent-member-defeats-a-removal.md) | promise | open | `to_free_a_removed_peers_markers_at_once_withdraws_edits_that_a_silent_member_has` |
| [Busy and large fleets miss their bounds on delay, bytes and memory](busy-fleets-miss-their-bounds.md) | promise | open | `scenarios/target.toml` |
| [The checker demands a verdict of a look that did not judge the edit](checker-credits-an-earlier-look.md) | promise | open | see its file |
| [Each start and each return stays in every peer's memory for good](each-start-stays-in-memory.md) | promise | open | `known_issue_starts_that_have_left_no_text_take_no_memory` |
| [A report says `unchecked` where it once gave the outcome, or is left out](evidence-for-a-report-is-not-kept.md) | promise | open | `a_delete_is_unchecked_if_a_shipmate_carries_it_and_its_markers_go_during_a_second_removal` |
| [The first peer at a site waits minutes for an old fleet's past](first-at-a-site-waits-for-the-past.md) | promise | open | `known_issue_the_first_peer_at_a_site_reads_nothing_until_it_has_the_past` |
| [At rest, searches took seconds on the peers that had added and dropped folders](first-searches-take-seconds-on-partial-peers.md) | promise | open | see its file |
| [Some soaks of up to 23 peers showed oddities that were not traced](leads-of-soaks-with-old-disks.md) | promise | open | see its file |
| [After history's files are damaged, a listed version can become unreadable though its chapter is sound](listed-version-went-after-damage.md) | promise | open | `known_issue_after_damage_a_listed_version_can_go_though_it_is_owed` |
| [A laptop that is cut off warns of a last copy that others have too](needless-warning-of-a-last-copy.md) | promise | open | `a_camp_warns_of_a_last_copy_that_others_have` |
| [A ship's new documents stay under a folder's old name, with no notice](new-documents-stay-in-a-renamed-folder.md) | promise | open | `a_ships_new_document_stays_in_a_renamed_folder` |
| [In two voyages, a report was still provisional at rest](report-stays-provisional-at-rest.md) | promise | open | see its file |
| [Some habits cost seals more than their size](seals-grow-faster-than-some-habits.md) | promise | open | `known_issue_seals_cost_more_than_the_size_of_some_habits` |
| [On macOS an export to an SMB share may fail, and a Windows shutdown kills the peer](shares-on-macos-and-shutdowns-on-windows.md) | promise | open | see its file |
| [Thirteen old cases and one test of upgrades fail, and prove nothing](some-checks-outside-ci-are-stale.md) | promise | open | `paused_tab_saves_typing_twice` |
| [Some marks of handbooks stay as their source](some-marks-of-handbooks-stay-as-text.md) | promise | open | `known issue: the mark in %j is drawn` |
| [The bytes of an emptied attachment can stay for good, with no line](spared-bytes-can-stay-with-no-line.md) | promise | open | `known_issue_bytes_that_were_spared_can_stay_though_no_line_has_them` |
| [The downloads for Linux are over 10 MB, so `make release` fails at its end](the-downloads-are-over-10-mb.md) | promise | open | `make release` |
| [After a log is trimmed, two people's new entries conflict if they share a stock phrase](two-entries-with-a-stock-phrase-conflict.md) | promise | open | `known_issue_two_entries_with_a_line_that_one_has_trimmed_from_the_log_conflict` |
| [Two simulated fleets on thin links miss bounds that 0.10.0 kept](two-thin-fleets-miss-bounds-that-they-kept.md) | promise | open | `memory-behind` |
| [Typing in an open document can wait behind a large transfer](typing-waits-behind-bulk.md) | promise | open | `known_issue_typing_waits_behind_a_paste_after_a_revocation` |
| [A site's `usage` was 3.2% over what its link had carried](usage-counts-three-percent-too-much.md) | promise | open | see its file |
| [After several edits of lines in one place, a rare choice still touches a line that nobody disputes](a-rare-choice-still-touches-an-undisputed-line.md) | lost | partly mended | `no_choice_touches_a_line_that_nobody_disputes` |
| [Giving up a damaged list of attachments lost a retired author's files](giving-up-a-table-lost-attachments.md) | lost | partly mended | `attachments_keep_their_paths_and_states_when_their_damaged_list_is_given_up` |
| [History had gaps after a disk was nearly full](history-had-gaps-after-a-full-disk.md) | lost | partly mended | `a_kill_on_a_tight_disk_costs_no_version` |
| [After a revert with memory, keystrokes that both lives had in common hid what only one had typed](two-lives-lost-the-keystrokes-they-shared.md) | lost | partly mended | `lives_that_have_keystrokes_in_common_each_keep_their_whole_line` |
| [About one invented word in 500 stayed without a conflict](a-few-invented-words-stay-unmarked.md) | wrong | partly mended | `every_word_that_nobody_wrote_stays_under_a_conflict_while_people_go_on_correcting` |
| [A removed peer took its crew's stale order over its host's](a-guest-took-two-orders.md) | wrong | partly mended | `crews_that_come_and_go_keep_what_they_typed_and_deleted` |
| [A line that is added under the last entry can land in a colleague's new one](a-line-landed-in-a-colleagues-entry.md) | wrong | partly mended | `a line that %s types under an old entry stays in that entry` |
| [Under `mirror`, some of a lone writer's saves become conflicts](a-lone-writers-saves-become-conflicts.md) | wrong | partly mended | `an_editor_that_has_begun_a_file_corrects_it_with_no_conflict` |
| [When a real run ends in mid-catch-up, the checker calls the lagging peers' texts wrong](a-real-run-calls-a-lagging-peers-text-wrong.md) | wrong | partly mended | `a_peer_that_is_still_catching_up_fails_the_run_but_has_no_wrong_text` |
| [After "Bring back", a report offered to add the text again](a-report-offered-text-that-was-back.md) | wrong | partly mended | `the page tells the operator what a revocation took out, and brings it back` |
| [A garbled word that is wiped and restored has lost its conflict](a-restore-unmarks-a-garbled-word.md) | wrong | partly mended | `a_restore_brings_a_mark_back_at_once_though_whoever_wiped_it_is_shut_down` |
| [A retry can double its edit on a disk that has gone back](a-retry-doubles-after-an-unseen-rollback.md) | wrong | partly mended | `a_bare_retry_on_an_old_disk_waits_for_a_neighbour_that_is_bringing_its_first_try` |
| [A laptop with a wrecked table answers without its own edit, which a shipmate in contact has](a-wrecked-laptop-answers-before-its-shipmate-has-helped.md) | wrong | partly mended | `a_damaged_laptop_at_sea_answers_only_once_it_has_its_edit_back_from_its_shipmate` |
| [An entry that is appended after one of two equal choices can raise a new conflict](an-entry-after-two-equal-choices-raises-a-conflict.md) | wrong | partly mended | `a_line_that_is_appended_after_one_of_two_equal_choices_raises_nothing` |
| [Garbled text can show before its conflict](garbled-text-shows-before-its-conflict.md) | wrong | partly mended | `rigs/lab/tests/simulated/conflicts/early.rs` |
| [An edit changed sides with a passage that its author had seen, and neither was reported as moved](live-edit-changes-sides-with-a-merged-passage.md) | wrong | partly mended | `a_live_edit_is_reported_once_stranded_text_that_its_author_saw_has_passed_it` |
| [Members' edits beside stranded text change sides on a third laptop, unreported](members-edits-change-sides-in-old-copies.md) | wrong | partly mended | `a_third_peer_says_so_when_two_members_edits_beside_stranded_text_change_sides` |
| [An edit that a damaged leader moves at a write-off has no `moved` report on a damaged author](move-at-a-write-off-is-not-told-to-its-author.md) | wrong | partly mended | `an_edit_that_a_damaged_leader_moves_is_reported_on_a_damaged_author` |
| [An old disk was confirmed by a peer just as stale, and answered before it had caught up](old-disk-passed-for-current.md) | wrong | partly mended | `a_copy_at_sea_cannot_tell_whether_it_is_old_and_vouches_for_nothing` |
| [Rarely, a conflict in text that was just typed has a false side, and an entry conflicts](rare-false-sides-in-text-that-was-just-typed.md) | wrong | partly mended | `known_issue_a_guard_stays_after_a_correction_right_below_lines_that_its_author_added_later` |
| [Rows that end in a carriage return alone conflicted, and each choice dropped the other site's](rows-with-carriage-returns-conflicted.md) | wrong | partly mended | `nor_do_rows_that_end_in_a_carriage_return_alone` |
| [Some edits that cross get no conflict](some-crossings-get-no-mark.md) | wrong | partly mended | `a_line_that_one_moves_and_another_deletes_is_a_conflict` |
| [A thief's deletes in a ship's new text come home](thiefs-deletes-in-new-text-come-home.md) | wrong | partly mended | `the_crews_words_come_home_once_and_in_order_whatever_the_thief_has_done` |
| [A removed ship that had written tens of megabytes died at each start, as soon as it had contact](a-return-took-fifteen-times-its-text.md) | crash | partly mended | `a_removed_ship_comes_home_in_a_few_times_what_it_has_typed` |
| [A removed camp that reaches only another camp returns, and holds up cleanup again](a-camp-behind-another-holds-up-cleanup.md) | hang | partly mended | `a_camp_that_reaches_only_another_camp_holds_up_no_cleanup_even_after_a_return` |
| [On a fast clock, a fleet with many markers falls apart and stays so](a-fast-clock-and-many-markers-part-the-fleet.md) | hang | partly mended | `a_past_author_seldom_reviews_a_busy_document_for_seals_that_have_seen_its_edits` |
| [Among over 10,000 mirrored files, one line of a long log takes minutes](a-long-log-is-slow-among-many-files.md) | hang | partly mended | `a_line_that_is_added_to_a_long_log_is_no_editors_save_among_any_number_of_files` |
| [A vessel's return with 20,000 edits took six hours on a fast clock](a-long-return-stalls-on-a-fast-clock.md) | hang | partly mended | `only_a_starved_peer_gives_a_backlog_more_than_the_rest_of_its_turn` |
| [By parcel, a lone voter that restarts often is never confirmed](a-restarting-voter-is-never-confirmed-by-parcel.md) | hang | partly mended | `a_lone_voter_is_confirmed_by_one_exchange_whichever_laptops_make_it` |
| [A returning ship's old copy stopped a hub](an-old-copy-stopped-a-hub.md) | hang | partly mended | `old_copies_are_refreshed_merged_and_edited_without_all_the_markers` |
| [A roster or a subscription that outlasts each contact begins again](long-greetings-begin-again.md) | hang | partly mended | `a_subscription_that_outlasts_each_contact_crosses_in_several` |
| [To list thousands of conflicts, or to settle one of them, held up every save for seconds](many-conflicts-held-up-saves.md) | hang | partly mended | `to_settle_one_conflict_works_out_the_sides_of_no_other` |
| [After eight of nine members returned at once, the fleet did not come to rest](mass-return-does-not-come-to-rest.md) | hang | partly mended | `a_claim_on_what_the_leader_holds_alive_waits_for_the_cut_and_is_denied` |
| [A peer waits for good when no disk has the newest ledger](no-disk-has-the-newest-ledger.md) | hang | partly mended | `a_peer_joins_again_though_no_disk_has_the_newest_ledger` |
| [A ship believed no member that it had not heard of](no-proof-of-admission.md) | hang | partly mended | `rigs/lab/tests/simulated/newcomers.rs` |
| [A revoked laptop of the first release blocked `restore-council`](old-caller-blocked-a-restoration.md) | hang | partly mended | `a_caller_counts_only_if_it_could_be_a_member` |
| [A disk that others' edits had filled stayed full, although cleanup would free it](others-edits-fill-the-disk.md) | hang | partly mended | `a_peer_whose_room_is_spent_takes_others_edits_only_for_a_checkpoint_and_then_cleans_up` |
| [Shipmates did not see each other's edits if the link dropped during a preview](shipmates-write-apart-on-a-preview.md) | hang | partly mended | `shipmates_go_on_syncing_if_the_link_drops_during_a_preview` |
| [Sound peers dropped their link as garbage](sound-link-dropped-as-garbage.md) | hang | partly mended | `a_sound_link_with_brief_contacts_is_not_dropped_as_garbage` |
| [On a thin link, a returned ship's edits come home last, or never](stranded-document-comes-home-last.md) | hang | partly mended | `a_document_that_nobody_ashore_has_changed_or_heard_of_comes_home_first` |
| [After a real run that overloaded a hub, the lab waits for good for a text from it](the-labs-last-look-hangs-on-an-overloaded-hub.md) | hang | partly mended | see its file |
| [Real `peak-short` took twice the bytes after the fixes of 0.11.0, and did not catch up in time](the-peak-fails-since-the-fixes-of-0-11.md) | hang | partly mended | `scenarios/peak-short.toml` |
| [Two kills during a return kept a ship's saved edits aboard](two-kills-stopped-all-syncing.md) | hang | partly mended | `no_number_of_kills_puts_off_catching_up` |
| [A returning fleet spent its processors on building views again](views-were-built-again-for-each-late-edit.md) | hang | partly mended | `a_fleet_that_returns_at_once_builds_each_view_again_only_a_few_times` |
| [A ship's backup brought back a document that was deleted for good](a-backup-published-an-emptied-document.md) | security | partly mended | `a_backup_whose_rename_had_come_home_does_not_publish_an_emptied_document` |
| [Those whom a stolen key had invited outlasted its revocation, unmentioned](a-thief-s-guests-outlast-it.md) | security | partly mended | `a_revocation_names_a_thief_s_guests_and_can_take_them_too` |
| [Four announcements on the local network made a peer forget where its shipmate was](announcements-push-out-a-shipmate.md) | security | partly mended | `one_host_s_announcements_push_out_no_other_s` |
| [The erasures and protections of an abandoned side were forgotten in silence](bring-home-forgot-erasures-and-protections.md) | security | partly mended | `the_attachments_of_a_forks_abandoned_side_come_home_once_and_its_orders_are_named` |
| [A browser gave the lasting token to whatever held the port](browser-gave-away-the-token.md) | security | partly mended | `nothing that the browser sends or stores while the peer is stopped is of use later` |
| [A revoked or retired laptop went on reading names, addresses and reasons](expelled-key-follows-the-roster.md) | security | partly mended | `an_expelled_key_is_given_no_later_name_or_reason_however_little_it_has_read` |
| [A forged ledger can swell every peer's ledger for good](forged-ledger-swells-the-history.md) | security | partly mended | `no_forged_epoch_has_a_longer_reason_than_an_operator_may_give` |
| [One member with a changed program can seize the council, and forge all of the ledger but the roster's keys](ledger-is-not-signed.md) | security | partly mended | `known_issue_a_revocation_alone_does_not_end_a_voter_that_wrecks_every_election` |
| [One message from a changed program stops the council, or blocks typing](one-message-stops-the-fleet.md) | security | partly mended | `no_one_message_takes_the_voters_to_the_last_term` |
| [A revoked key can fork a ship that has not heard, or write there as another](revoked-key-misleads-a-ship.md) | security | partly mended | `a_captured_crew_comes_back_with_its_edits_once_and_without_the_thiefs` |
| [A stranger's flood can fill a thin uplink or keep a caller out, and its greeting shows in status](strangers-flood-a-port.md) | security | partly mended | `a_flood_of_echoes_fills_no_uplink_and_shuts_no_member_out` |
| [Among ten million markers, a late edit stalled every peer that had its document open](a-late-edit-among-many-markers-stalled-bystanders.md) | promise | partly mended | `a_bystander_finds_the_markers_for_late_keys_over_many_turns` |
| [A moved line can be marked needlessly](a-moved-line-can-be-marked-needlessly.md) | promise | partly mended | `a_correction_beside_a_moved_line_is_marked` |
| [A ship that upgrades late has no link](a-ship-that-upgrades-late-is-cut-off.md) | promise | partly mended | `the_parcels_of_an_earlier_version_are_read` |
| [A member's own edit waited for the council, and was reported, because it had shown another's that died](bystander-waits-for-a-claim.md) | promise | partly mended | `a_bystanders_edit_neither_waits_with_anothers_withdrawn_one_nor_is_reported` |
| [After cleanup, a document could take over five times its text](cleaned-document-takes-over-three-times.md) | promise | partly mended | `an_open_document_gives_its_history_back_at_rest` |
| [In a mirrored file, the unwanted wording of a conflict came back when it was deleted](conflict-is-not-settled-in-a-mirrored-file.md) | promise | partly mended | `only_ones_own_wording_of_a_conflict_can_be_deleted_in_the_file` |
| [After a folder is renamed, each move into it costs 165 kB](each-move-costs-all-moves.md) | promise | partly mended | `a_move_into_a_folder_that_was_renamed_does_not_send_all_its_names_again_and_again` |
| [Small gaps in the trash, search and dialogs of the page](gaps-in-the-page.md) | promise | partly mended | `search finds an attachment without its accents, and does not say that it found nothing` |
| [Status does not name a last copy if the lost ship's council had removed the shore](last-copy-of-a-stable-cut-is-not-named.md) | promise | partly mended | `a_carrier_names_its_author_if_their_ship_had_removed_the_shore` |
| [Two members do not sync through one removed peer](members-apart-through-a-removed-peer.md) | promise | partly mended | `two_members_at_one_site_sync_through_a_removed_peer` |
| [A claim that was no longer needed withdrew text that had come home, and a member's edits with it](needless-claim-killed-what-had-come-home.md) | promise | partly mended | `a_claim_that_waits_for_the_council_is_retracted_once_the_text_has_come` |
| [Past its highest rate, a fleet's backlog and memory had no bound](nothing-slowed-authors-down.md) | promise | partly mended | `make real-overload` |
| [Fleet, Link, the report and the list of documents left out what mattered](page-left-out-reasons.md) | promise | partly mended | `a paused ship is named as soon as there are markers, though the council gives it time` |
| [Real `peak-short` ends with markers](peak-short-ends-with-markers.md) | promise | partly mended | `markers_go_while_only_hidden_documents_change` |
| [With everyone in contact, a whole peer took more than four times its text](peers-outgrow-their-text.md) | promise | partly mended | `what_is_kept_for_reports_takes_under_a_hundred_bytes_an_edit` |
| [Saves wait for seconds behind a large return, a compaction or a pack](saves-stall-behind-long-work.md) | promise | partly mended | `a_flood_of_backlogs_makes_no_long_turn_and_takes_the_same_time_in_every_replay` |
| [A crew's edits waited behind their document's seals](seals-held-up-an-old-copy.md) | promise | partly mended | `crews_that_come_and_go_keep_what_they_typed_and_deleted` |
| [A site can spend past its budget, or while it is silent](site-spends-past-its-rules.md) | promise | partly mended | `a_laptop_that_was_off_sends_from_a_paused_site` |
| [With stubs for retries, an edit in a busy fleet costs over four bytes](stubs-cost-over-four-bytes.md) | promise | partly mended | `known_issue_an_edit_that_names_no_run_costs_at_most_eight_bytes` |
| [The target refuses edits again, and its hubs take 30 MiB more](the-target-refuses-edits-again.md) | promise | partly mended | `scenarios/starved-hub.toml` |
| [`unpack` does not read every kind of mailbox](unpack-misses-some-mailboxes.md) | promise | partly mended | `a_parcel_is_found_once_however_it_was_sent_and_saved` |
| [With everyone in contact, a document took thousands of times its text](views-outgrow-their-text.md) | promise | partly mended | `a_small_busy_document_keeps_within_its_multiple_between_cleanups` |
| [A delete that was `already-gone` is undone when a write-off gives up the rival delete, and its author is not told](delete-is-lost-with-its-rival.md) | lost | cannot be mended | `a_delete_that_was_already_gone_is_not_lost_with_its_rival` |
| [Two concurrent inserts change sides on a third laptop, and neither is `moved`](concurrent-edits-change-sides.md) | wrong | cannot be mended | `a_third_peer_says_so_when_an_exact_edit_changes_sides_with_a_concurrent_one` |
| [The ledger forks if a majority of the voters forgets an entry](forgetful-majority-forks-the-ledger.md) | wrong | cannot be mended | `a_restoration_that_misses_a_newcomer_forks_in_plain_sight_and_each_side_keeps_its_edits` |
| [The only voter's original folder, started again after a move, forks the fleet](original-folder-comes-back.md) | wrong | cannot be mended | `a_rollback_that_leaves_no_trace_forks_the_fleet_in_plain_sight_and_loses_no_saved_edit` |
| [Two passages that damage has separated may end up in the wrong order](passages-change-order-after-damage.md) | wrong | cannot be mended | `a_passage_that_followed_a_lost_edit_is_kept_and_both_the_loss_and_its_move_are_reported` |
| [With few file descriptors left, a peer answers reads and `status` with 503](few-descriptors-stop-reads.md) | promise | cannot be mended | see its file |
| [An unused ticket from sea can be refused, or give no reading](tickets-from-sea-can-be-refused.md) | promise | cannot be mended | `known_issue_a_ticket_from_sea_ends_if_its_inviter_is_retired_first` |
| [A leader's clock that is far ahead for a moment ends open tickets for good](wrong-clock-ends-open-tickets.md) | promise | cannot be mended | `known_issue_a_leaders_clock_that_is_far_ahead_for_a_moment_ends_open_tickets` |
| [Under `mirror`, an older text passed for a choice between wordings](a-checkout-passed-for-a-choice-of-wording.md) | lost | mended | `days_that_once_went_wrong_go_well` |
| [Under `mirror`, a change that is repeated on an older text can pass for a choice of wording](a-cherry-pick-passes-for-a-choice-of-wording.md) | lost | mended | `an_editor_that_had_only_one_wording_does_not_choose_it` |
| [A choice deleted, doubled or brought back a line that only one side had changed](a-choice-took-a-line-that-nobody-disputed.md) | lost | mended | `no_choice_touches_a_line_that_nobody_disputes` |
| [Choosing a side undoes a later correction inside the conflict](a-choice-undoes-a-later-correction.md) | lost | mended | `a_line_that_is_added_within_a_conflict_and_corrected_by_another_outlasts_either_choice` |
| [A zeroed, cut or half-written file replaced a sound attachment](a-damaged-file-replaced-a-sound-attachment.md) | lost | mended | `a_zeroed_cut_or_unfinished_file_replaces_no_attachment` |
| [A stale save of a dated file passed for a rotation, and deleted a logger's lines](a-dated-file-passed-for-the-oldest-archive.md) | lost | mended | `a_stale_save_of_a_dated_file_keeps_a_loggers_lines` |
| [A dispute that was raised late offered a choice that deleted later text](a-late-dispute-offered-to-delete-later-text.md) | lost | mended | `no_choice_deletes_what_a_third_has_typed_before_a_dispute_was_raised_there` |
| [Under `mirror`, a later rotation took a colleague's note out of every document](a-later-rotation-took-a-colleagues-note.md) | lost | mended | `nor_does_it_leave_with_an_archive_that_is_packed_or_dropped_later` |
| [Moving a mirrored file emptied its document](a-moved-file-emptied-its-document.md) | lost | mended | `a_file_that_is_moved_or_packed_by_hand_keeps_its_document` |
| [A moved line has a false side that deletes it](a-moved-line-has-a-false-side.md) | lost | mended | `one_who_corrects_beside_a_moved_line_has_no_whole_side_that_deletes_it` |
| [Under `mirror`, a colleague's line that had been moved could go with only a report](a-moved-line-went-to-a-report.md) | lost | mended | `days_that_once_went_wrong_go_well` |
| [A short outage turns an append to a new document into a conflict over all of it](a-new-document-becomes-one-conflict.md) | lost | mended | `a_colleague_may_go_on_with_a_document_that_was_made_in_a_short_outage` |
| [After a lost disk, a line that named the present run passed for a retry](a-new-line-in-a-new-run-passed-for-a-retry.md) | lost | mended | `so_is_the_same_line_under_that_id_if_it_names_the_present_run` |
| [A parcel's edits never reached a shipmate that was asleep when it was unpacked](a-parcels-edits-missed-a-shipmate.md) | lost | mended | `a_shipmate_that_slept_while_a_parcel_was_unpacked_gets_its_edits` |
| [A peer deleted a colleague's typing, which read like its own restore](a-peer-took-typing-for-a-second-copy.md) | lost | mended | `a_restore_deletes_no_typing_that_reads_like_its_own` |
| [A dialog acted on what had changed while it was open, or came back by itself](a-question-outlived-its-subject.md) | lost | mended | `%s spares what was written while it was asking` |
| [In about one crossing in 1,000, a choice took more than a rival wording](a-rare-choice-takes-more-than-a-rival.md) | lost | mended | `several_changes_by_both_leave_true_sides_and_no_undone_delete` |
| [Under `mirror`, a recovered editor deleted others' lines in silence](a-recovered-editor-deleted-lines.md) | lost | mended | `a_new_process_that_reads_the_file_and_saves_an_older_buffer_deletes_nobodys_line` |
| [After one editor had reloaded, the other's stale save took its line](a-reload-let-a-second-editor-take-a-line.md) | lost | mended | `a_stray_read_between_two_editors_saves_hides_no_conflict` |
| [A logger lost all later readings when its kept file was removed](a-removed-kept-file-sent-its-logger-into-the-void.md) | lost | mended | `a_logger_is_followed_though_its_kept_file_and_the_bases_are_removed` |
| [Undoing a wipe brought back a step that a ship had deleted](a-restore-undid-a-delete-made-at-sea.md) | lost | mended | `undoing_a_wipe_does_not_undo_anothers_delete_in_silence` |
| [A restored backup lacked attachments that were named like litter](a-restored-backup-lacked-attachments.md) | lost | mended | `a_backup_restores_attachments_that_are_named_like_litter` |
| [A laptop that was put back from a backup still counted as the copy of files that it had lost](a-restored-laptop-counted-as-a-files-copy.md) | lost | mended | `a_laptop_that_is_put_back_is_no_copy_of_what_it_had` |
| [Replacing two laptops lost attachments, since a retired one still counted as a copy](a-retired-laptop-counted-as-a-copy.md) | lost | mended | `a_retired_laptop_is_no_copy_though_its_site_has_another` |
| [A revocation unlists attachments in silence](a-revocation-unlists-attachments-in-silence.md) | lost | mended | `what_a_revocation_unlists_is_told_and_brought_back` |
| [`mirror` deleted the file that another user's logger had open](a-rotated-log-was-taken-from-its-logger.md) | lost | mended | `a_rotated_log_is_not_taken_from_a_logger_that_cannot_be_seen` |
| [A second `import --into` replaced the first one's pictures](a-second-card-replaced-the-first-ones-pictures.md) | lost | mended | `a_second_days_card_replaces_no_picture_of_the_first` |
| [Under `mirror`, a second editor's stale save can take a line out, with only a report on that laptop](a-second-editors-line-goes-only-to-a-report.md) | lost | mended | `a_second_editors_line_outlasts_a_stray_read_and_every_later_save` |
| [Text that left a file and came back undid a delete made at sea](a-section-that-came-back-undid-a-delete.md) | lost | mended | `a_last_section_that_leaves_a_file_and_comes_back_does_not_undo_anothers_delete_in_silence` |
| [Choosing a side deleted the rest of a manual](a-side-stood-for-more-than-its-author-had.md) | lost | mended | `a_side_that_knows_only_its_own_line_of_a_restored_manual_is_partial` |
| [A whole side read "Never Open the fuel cap"](a-side-took-a-rivals-cut-for-a-correction.md) | lost | mended | `a_side_keeps_a_line_that_its_author_had_just_pasted_and_the_rival_has_changed` |
| [A side left its conflict after a correction by hand, or a dropped folder](a-side-was-forgotten.md) | lost | mended | `a_word_in_conflict_that_is_corrected_by_hand_keeps_both_sides` |
| [Damage took a stranded edit and its receipt, and no loss had its text](a-stranded-edit-went-with-its-receipt-unnamed.md) | lost | mended | `a_loss_is_told_if_damage_takes_a_stranded_edit_and_its_receipt` |
| [An author that had dropped the folder never listed its lost attachment again](an-author-without-the-folder-never-listed-its-file-again.md) | lost | mended | `a_lost_line_is_listed_again_though_its_author_has_dropped_the_folder` |
| [An update locked another user's logger out of its file](an-update-locked-another-users-logger-out.md) | lost | mended | `an_update_locks_no_other_users_logger_out` |
| [After a lost disk, another edit under an id that had been used was called saved, and was not](another-edit-passed-for-a-retry.md) | lost | mended | `another_edit_under_an_id_that_went_with_the_disk_is_saved` |
| [`append` dropped its waiting lines when its terminal was closed](append-dropped-its-lines-at-a-hang-up.md) | lost | mended | `an_append_hands_its_lines_back_at_a_hang_up_unless_it_is_to_outlive_that` |
| [A line that followed a save before its import went with that editor's next save](append-passed-for-part-of-a-save.md) | lost | mended | `a_line_that_follows_a_save_before_its_import_outlasts_that_editors_next_save` |
| [After a revert with memory, an edit was lost if the other life's began with the same text](append-passed-for-the-start-of-another.md) | lost | mended | `an_append_that_the_other_lifes_begins_with_is_kept` |
| [`append` wrote into the trash without a word](append-wrote-into-the-trash-in-silence.md) | lost | mended | `append_says_so_when_its_lines_go_into_the_trash` |
| [After a write-off, backspaces were done again though the text typed in their place was lost](backspaces-were-done-again-without-their-new-text.md) | lost | mended | `nor_are_backspaces_whose_new_text_was_typed_after_them` |
| [After a drop, nothing said that the base had the last copy](base-did-not-name-a-dropped-folder.md) | lost | mended | `a_base_names_a_camp_that_may_have_dropped_its_edits_until_another_full_peer_has_them` |
| [A person deleted one of two equal copies while a peer deleted the other](both-equal-copies-were-deleted.md) | lost | mended | `one_of_two_restores_is_left_if_a_person_deletes_one_while_their_authors_delete_the_other` |
| [The CodeMirror binding stopped saving, and said that all was saved](bound-editor-stopped-saving.md) | lost | mended | `a bound editor goes on saving after %s` |
| [`bring-home` and `doctor --salvage` dropped attachments in silence](bring-home-and-salvage-dropped-attachments.md) | lost | mended | `the_attachments_of_a_forks_abandoned_side_come_home_once_and_its_orders_are_named` |
| [After `bring-home`, the fleet deleted an absent member's text on its return](bring-home-deleted-an-absent-members-text.md) | lost | mended | `an_absent_members_text_outlasts_an_emptying_or_a_retyping_that_is_held_back` |
| [`bring-home` left out the edits of a laptop that had heard of its retirement](bring-home-left-out-a-retired-authors-edits.md) | lost | mended | `the_edits_of_a_laptop_that_has_heard_of_its_retirement_come_home` |
| [`bring-home` left out a newcomer's text, the deletes of a trashed document, and a retired laptop](bring-home-left-out-edits.md) | lost | mended | `a_newcomer_is_not_taken_for_a_revoked_peer_of_its_number_and_its_trashed_correction_comes_whole` |
| [`bring-home` took an emptying for a delete, and restored text for new](bring-home-took-retyped-text-for-new.md) | lost | mended | `neither_a_retyped_passage_nor_a_blank_document_undoes_work_on_this_side` |
| [A crash of the browser lost up to a minute of waiting typing](browser-crash-lost-a-minute.md) | lost | mended | `typing is kept though a crash has taken localStorage back to before it` |
| [Choosing a side deleted a line that was added after the conflict arose](choosing-a-side-deleted-a-later-line.md) | lost | mended | `a_line_that_is_added_within_a_conflict_outlasts_either_choice` |
| [`git clean` took a logger's kept file, and its later lines were lost](cleaned-kept-file-lost-a-logger.md) | lost | mended | `a_logger_goes_on_though_its_kept_file_is_cleaned_away` |
| [Cleanup destroyed the history of a wipe on every peer](cleanup-dropped-the-history-of-a-wipe.md) | lost | mended | `copies_that_come_faster_than_they_are_played_wait_on_disk_and_none_is_dropped` |
| [Drafts lost their protection once the browser closed IndexedDB](closed-indexeddb-was-never-reopened.md) | lost | mended | `typing is still kept through a crash after the browser has closed its database` |
| [Damage to a returning peer took a saved edit, and no loss named it](damage-in-a-return-names-no-loss.md) | lost | mended | `a_hole_in_a_journal_is_a_loss_though_the_preview_beneath_it_is_damaged_too` |
| [A power cut and one damaged bit or sector lost saved edits, with no report](damage-passed-for-a-torn-write.md) | lost | mended | `a_power_cut_and_then_any_harm_to_one_file_loses_no_commit` |
| [A waiting delete was dropped when its text had been renamed](delete-across-a-renaming.md) | lost | mended | `a waiting delete finds its text, though damage to an earlier edit has had that renamed` |
| [A delete within an edit that may have been saved was neither made nor listed](delete-within-a-sent-edit-went-unlisted.md) | lost | mended | `a delete within an edit that may have been saved is listed with it` |
| [A delta that was coded before a give-up brought the old text back, and an edit to that was lost](delta-outlived-a-give-up.md) | lost | mended | `a_delta_that_was_coded_before_a_give_up_does_not_bring_the_old_text_back` |
| ["Dismiss" destroyed rescued texts that the page had never shown](dismiss-dropped-unseen-texts.md) | lost | mended | `Dismiss takes only the losses that are drawn, and asks before it drops a text` |
| [A move out and back erases a camp's history, and ends its `append`](document-moved-out-is-dropped.md) | lost | mended | `a_document_that_was_moved_in_stays_in_use_when_it_is_moved_out_until_a_folder_is_dropped` |
| [Moving text with the mouse undid a colleague's edit to it](drag-destroys-a-colleagues-edit.md) | lost | mended | `the line moves with the change` |
| [A camp dropped the only copy of a folder beside a restored base](drop-took-the-only-copy.md) | lost | mended | `a_camp_keeps_a_folder_until_a_base_that_has_lost_its_disk_has_it_again` |
| [`edit` deleted what was saved beside its copy](edit-deleted-what-was-saved-beside-its-copy.md) | lost | mended | `edit_keeps_what_was_saved_beside_its_copy` |
| [A log that was emptied with its copy lost saved edits, with no report](emptied-log-passed-for-a-new-one.md) | lost | mended | `an_emptied_log_loses_nothing_and_with_its_copy_is_a_loss_until_the_next_commit` |
| [An emptied document was not handed back to a ship that had typed straight on](emptied-text-was-not-handed-back-to-its-typist.md) | lost | mended | `so_does_one_that_wrote_it_and_typed_straight_on_at_sea` |
| [Emptying the trash, or renaming a folder afterwards, deletes the only copy of a file that is still listed](emptying-took-a-listed-files-only-copy.md) | lost | mended | `no_emptying_takes_a_listed_file_and_every_safe_is_true` |
| [An emptying took the whole of a document that a removed ship was using](emptying-took-a-removed-ships-manual.md) | lost | mended | `a_removed_ship_gets_back_the_whole_of_an_emptied_document_that_it_has_edited` |
| [Emptying a document by name took an edit that came after the operator had looked](emptying-took-an-edit-that-had-just-come.md) | lost | mended | `emptying_by_name_is_refused_for_an_edit_that_came_after_the_list` |
| [Emptying a name from the trash also took an older document of that name, with a ship's edit](emptying-took-an-edited-namesake.md) | lost | mended | `emptying_by_name_spares_an_edited_namesake` |
| [Emptying the trash took what the operator was never shown](emptying-took-what-was-never-listed.md) | lost | mended | `emptying_takes_only_what_the_last_list_showed` |
| [An erasure discarded a revoked laptop's voyage](erasure-dropped-revoked-edits.md) | lost | mended | `an_erasure_of_the_documents_history_leaves_what_can_be_brought_back` |
| [An old erasure ran again, and a new one missed a stranded secret](erasure-ran-again.md) | lost | mended | `a_kill_does_not_repeat_an_erasure_and_a_wipe_just_after_one_can_be_undone` |
| [`export` destroyed a change that was saved to the file while it worked](export-destroyed-a-save.md) | lost | mended | `what_is_saved_to_a_file_while_it_is_replaced_is_not_destroyed` |
| [`export` wrote an old disk's text over the only copy of saved edits](export-from-an-old-disk.md) | lost | mended | `an_export_from_an_old_disk_spares_what_that_lacks_and_backs_up_the_rest` |
| [A start that could not look a file up left a rebuilt table without its doubt](failed-look-up-skipped-a-rename.md) | lost | mended | `a_rebuilt_table_keeps_its_doubt_through_a_start_that_cannot_look_its_parity_up` |
| [A file that had only the start of its document lost its hard link, or was never updated](file-with-no-base-was-left-to-the-export.md) | lost | mended | `a_file_that_has_the_start_of_its_document_and_no_base_keeps_its_hard_link` |
| [A peer erased its own last readable copy of an edit](flush-empties-a-log-whose-blobs-are-damaged.md) | lost | mended | `no_flush_empties_the_log_that_has_the_last_copy_of_an_edit` |
| [A folder can be dropped on the strength of a copy that the neighbour has not synced](folder-dropped-on-an-unsynced-copy.md) | lost | mended | `a_folder_stays_until_a_cut_has_what_another_site_wrote_there` |
| [A forced write-off took text that an absent peer still had](forced-write-off-took-an-absent-peers-text.md) | lost | mended | `a_replacement_and_a_whole_document_come_back` |
| [Typing passed for saved because another tab had used its id](forked-draft-passed-for-saved.md) | lost | mended | `a tab that learns from %s that another has gone on with its typing lists it, and neither sends any more of it` |
| [A peer that had lost its ledger gave a document up again, with the edits made since](given-up-twice.md) | lost | mended | `a_peer_that_has_lost_its_ledger_does_not_give_a_document_up_a_second_time` |
| [Going back in time did more than was confirmed](going-back-did-more-than-was-confirmed.md) | lost | mended | `going back in time spares a line that was written after the preview, and says so` |
| [After a write-off, a ship deleted again what it had replaced, though the new text was lost](half-of-a-replacement-was-done-again.md) | lost | mended | `half_of_a_replacement_is_not_done_again_after_a_write_off` |
| [A ship's versions changed when it came home, and a restore deleted its voyage](history-followed-the-base.md) | lost | mended | `a_ships_version_reads_the_same_after_the_shores_edits_have_entered_its_base` |
| [Saved lines were in no version](history-lacks-three-own-lines.md) | lost | mended | `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must` |
| [`import` dropped an entry that took the place of "(none yet)"](import-dropped-a-first-entry.md) | lost | mended | `the_same_change_counts_once` |
| [`import` dropped an entry from a log that ends in an empty line](import-dropped-an-entry-above-an-empty-line.md) | lost | mended | `an_entry_that_both_added_stands_twice` |
| [`import` dropped a log entry that read like part of a colleague's](import-dropped-an-entry.md) | lost | mended | `an_entry_that_both_added_stands_twice` |
| [`import` overwrote a document that had been filed away](import-overwrote-a-document-that-was-filed-away.md) | lost | mended | `the_next_days_file_overwrites_no_document_that_was_filed_away` |
| [`import` dropped an entry because the file equalled one of long ago](import-took-a-file-for-a-copy-of-an-old-one.md) | lost | mended | `a_file_that_equals_one_from_before_its_export_is_no_copy_of_that` |
| [A replaced line came back if the other side added its replacement beside it](import-typed-a-replaced-line-again.md) | lost | mended | `a_line_that_one_side_has_replaced_stays_gone_if_the_other_adds_its_replacement_too` |
| [A link in a mirrored file's place replaced its document](link-in-a-files-place.md) | lost | mended | `a_link_in_a_files_place_is_named_and_not_read` |
| [A listener that edited or threw made a bound editor lose typing, while it said saved](listeners-put-a-bound-editor-out-of-step.md) | lost | mended | `a bound editor goes on saving after an onUnsaved that %s` |
| [`mirror` assumed too much of inotify, leases and renames](mirror-assumed-too-much-of-the-system.md) | lost | mended | `without_inotify_a_line_that_follows_a_save_stays` |
| [Under `mirror`, a stale save deleted a colleague's lines](mirror-guessed-what-an-editor-had.md) | lost | mended | `no_line_of_a_colleagues_shows_that_an_editor_had_their_others` |
| [`mirror` destroyed a file whose bytes its peer only knew of](mirror-took-a-listed-hash-for-a-copy.md) | lost | mended | `a_file_whose_bytes_the_peer_only_knows_of_is_never_destroyed_and_an_import_gives_them` |
| [`mirror` was silent about a file that no peer has](mirror-was-silent-about-the-only-copy.md) | lost | mended | `a_mirror_names_a_file_whose_document_its_peer_lacks` |
| [A leader that had joined again without a document pieced it together from a base that was too old](old-base-passed-for-a-missing-one.md) | lost | mended | `a_leader_that_joined_again_without_a_document_does_not_take_its_old_base_for_a_new_one` |
| [A majority of copies or of empty disks decided by an old roster](old-disks-decided.md) | lost | mended | `copies_do_not_go_on_without_a_newcomer_that_no_other_disk_has_heard_of` |
| [An old emptying deleted a returning ship's new document](old-emptying-took-a-new-document.md) | lost | mended | `an_old_emptying_spares_a_new_document_with_the_same_name_and_text` |
| [Firefox 115 said “Saved on this laptop”, and saved nothing](old-firefox-saved-nothing.md) | lost | mended | `after a key has thrown, nothing is called saved and no more is taken` |
| [One old sector of the log threw away saved edits that its copy had](old-sector-of-a-log-hid-its-copy.md) | lost | mended | `a_power_cut_and_then_any_harm_to_one_file_loses_no_commit` |
| [An old table went unnoticed if the other log seemed to follow on from it](old-table-hid-behind-the-other-log.md) | lost | mended | `an_old_table_is_a_loss_also_if_the_other_log_seems_to_follow_on_from_it` |
| [An old table among new files lost saved edits with no report](old-table-went-unnoticed.md) | lost | mended | `an_old_table_among_new_files_is_a_loss_until_the_next_commit` |
| [Past parity, one damaged page could cost the whole table](one-page-past-parity-cost-the-table.md) | lost | mended | `without_parity_neither_the_header_nor_any_of_redbs_own_pages_costs_the_whole_table` |
| [One unreadable sector failed 64 pages, more than parity can mend](one-unreadable-sector-failed-its-neighbours.md) | lost | mended | `one_unreadable_sector_does_not_take_its_neighbours_with_it` |
| [A document that was damaged on the only holder of the newest cut could only be given up](only-holder-could-not-be-mended.md) | lost | mended | `a_lone_voter_that_is_damaged_is_mended_from_an_older_copy_and_loses_only_what_no_disk_has` |
| [A crash in a flush, or after the table had shrunk, left parity that could not mend one sector](parity-was-stale-in-a-flush.md) | lost | mended | `a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing` |
| [An author that holds only some folders never lists a file again whose entry the fleet has lost](partial-author-never-listed-a-lost-file-again.md) | lost | mended | `an_author_with_some_folders_tells_a_lost_line_from_a_moved_one` |
| [Another tab threw away what a paused tab typed after it woke](paused-tab-lost-its-typing.md) | lost | mended | `what a paused tab types after its draft was taken over is saved too` |
| [Put back deleted a later warning, and was refused beside a changed word](put-back-deleted-later-work.md) | lost | mended | `a put back keeps a warning that was written later in its place` |
| [Putting text back dropped all that a revoked laptop had ever written](put-back-dropped-a-revoked-authors-words.md) | lost | mended | `what_a_revoked_author_wrote_in_good_standing_comes_back_once` |
| [Python's `upload` from a pipe saved only its end](python-upload-from-a-pipe-saved-only-its-end.md) | lost | mended | `an_upload_from_a_pipe_is_whole_after_a_retry` |
| [A few random days in a mirrored folder still go wrong](rare-days-in-a-mirrored-folder.md) | lost | mended | `days_that_once_went_wrong_go_well` |
| [Read errors that passed made a peer replace its table and empty its logs](read-errors-destroyed-a-sound-disk.md) | lost | mended | `read_errors_that_pass_leave_the_table_and_its_parity_as_they_were` |
| [After a stop between two renames, a rebuilt table no longer said that it may be old](rebuilt-table-lost-its-doubt.md) | lost | mended | `a_rebuilt_table_that_may_be_old_says_so_after_a_stop_between_its_rename_and_its_paritys` |
| [After a crash of the browser, a nearly full storage kept a draft from being recovered](recovery-in-a-full-storage.md) | lost | mended | `a draft that took the room which another gave up is recovered in a full storage` |
| [After `data` was lost, history took a restored document for trashed](refilled-peer-kept-an-old-deletion.md) | lost | mended | `a_document_that_left_the_trash_while_the_data_was_lost_is_dated_by_its_next_deletion` |
| [A peer that was refilling an empty disk counted as a copy](refilling-disk-counted-as-a-copy.md) | lost | mended | `a_peer_that_is_filling_an_empty_disk_is_no_copy_of_its_own_edits_or_of_others` |
| [An import that was refused took effect later, and undid a colleague's work](refused-import-took-effect-later.md) | lost | mended | `a_refused_import_that_its_user_has_taken_back_undoes_nobodys_work` |
| [After a restore, a peer deleted a saved edit that it took for a doubled retry](repeated-edit-taken-for-a-double.md) | lost | mended | `the_same_edit_a_day_later_stays_when_a_backup_from_between_is_put_back` |
| [An update cut off a logger, a hard link, or a save that had paused](replaced-file-was-unlinked-under-its-writer.md) | lost | mended | `a_logger_that_holds_its_file_open_loses_no_reading` |
| [A restore to a time deleted good work, or did nothing and said "Restored"](restore-acted-on-a-guessed-time.md) | lost | mended | `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must` |
| [Data that was restored in place passed for a restart](restore-in-place-passed-for-a-restart.md) | lost | mended | `data_that_is_put_back_is_a_copy_however_that_is_done` |
| [A restore under a running peer replaced its lock, and let a second process in](restore-replaced-the-lock.md) | lost | mended | `a_restore_of_every_file_does_not_let_a_second_process_in` |
| [After a clock was set back, `restore --all` deleted work from before the wipe](restore-took-both-showings-of-a-time.md) | lost | mended | `work_that_a_fast_clock_has_dated_after_a_wipe_is_not_taken_out_with_it` |
| [A restore to a wipe within the second of a clock step took out good work](restore-within-the-second-of-a-clock-step.md) | lost | mended | `a_restore_to_a_wipe_in_the_second_of_a_clock_step_takes_out_no_good_work` |
| [A retired carrier kept a revoked laptop's edits, and a log that it alone had stayed deleted](retired-carrier-keeps-a-thiefs-edit.md) | lost | mended | `a_laptop_that_is_shut_out_undoes_a_thiefs_edit_to_its_shipmates_log` |
| [A retired laptop silently dropped a shipmate's log that it alone had](retired-laptop-dropped-its-shipmates-log.md) | lost | mended | `a_laptop_that_is_shut_out_goes_on_showing_its_shipmates_log_and_names_it` |
| [Retiring their holder dropped a revoked laptop's edits](retiring-a-holder-dropped-revoked-edits.md) | lost | mended | `the_only_holder_of_revoked_edits_is_not_retired_until_someone_has_decided` |
| [After a write-off, a delete was both done again and named as lost, so that its retry deleted other text](retry-of-a-delete-that-was-done-again.md) | lost | mended | `a_retry_of_a_delete_that_was_done_again_after_a_write_off_takes_no_effect` |
| [After a write-off, the retry of a lost delete takes other text, since its own was deleted again](retry-of-a-lost-rival-deletes-other-text.md) | lost | mended | `the_retry_of_a_lost_rival_takes_no_other_text_once_its_own_is_deleted_again` |
| [A machine that was reverted with its memory used ids twice](revert-with-memory-used-ids-twice.md) | lost | mended | `a_revert_that_leaves_no_sign_keeps_both_texts` |
| [Revoking a lost laptop took its honest log out, and the operator was not told](revoking-took-an-honest-log-out.md) | lost | mended | `what_is_brought_back_reads_as_it_did_aboard_though_holders_restart` |
| [At a write-off, a root that had lost its segments passed for the whole base](root-without-its-segments-passed-for-a-base.md) | lost | mended | `a_root_that_has_lost_its_segments_gives_way_to_a_newer_remnant` |
| [The same fix in a stale editor, or a cherry-pick, deleted a colleague's line](same-fix-twice-deletes-a-line.md) | lost | mended | `the_same_fix_in_a_stale_editor_deletes_no_colleagues_line` |
| [A saved delete came back when another peer's delete of the same text was revoked](saved-delete-comes-back.md) | lost | mended | `a_saved_delete_stays_though_a_revoked_peer_had_deleted_the_same_a_moment_before` |
| [The second half of a gesture acted on what the first had brought up](second-click-answered-a-question.md) | lost | mended | `typing whose line is gone is listed in every tab, until its user discards it` |
| [A second editor, or a file that was begun anew, deleted lines that it never had](second-editor-deleted-the-firsts-lines.md) | lost | mended | `the_same_saves_are_plain_edits_of_one_editor_and_a_conflict_of_two` |
| [An unsent edit to a new text is given up, if its peer loses its ledger and fetches the old text](second-give-up-takes-an-unsent-edit.md) | lost | mended | `an_unsent_edit_to_the_new_text_outlasts_the_old_text_that_was_fetched` |
| [A selection took in the passage that replaced its text, and the next key deleted that](selection-swallowed-a-colleagues-passage.md) | lost | mended | `a selection does not take in the text that replaces %s of it` |
| [Settling deleted text that nobody had deleted](settling-deletes-shared-text.md) | lost | mended | `a_choice_keeps_what_its_author_went_on_to_do_beside_the_passage` |
| [Sound segments were deleted because their list was damaged](sound-segments-went-with-a-damaged-list.md) | lost | mended | `the_text_of_segments_whose_list_is_lost_is_handed_back` |
| [The text of sound segments went with a damaged root or segment](sound-segments-went-with-a-damaged-one.md) | lost | mended | `a_give_up_hands_back_the_text_of_the_segments_that_follow_the_damage` |
| [A new file took a stale base, and replaced another document](stale-base-led-a-new-file-into-an-old-document.md) | lost | mended | `a_new_file_never_goes_into_the_document_of_an_old_one` |
| [A stale buffer wiped a new document of the same name](stale-buffer-wiped-a-namesake.md) | lost | mended | `a_stale_buffer_deletes_nothing_of_a_new_document_that_has_taken_its_name` |
| [A second, stale give-up emptied the mended document](stale-give-up-emptied-the-new-text.md) | lost | mended | `a_give_up_that_was_asked_before_another_was_read_spares_the_new_text` |
| [After `git clean -fdx`, a stale save deleted a colleague's line](stale-save-after-git-clean.md) | lost | mended | `a_stale_save_deletes_no_colleagues_line_after_the_bases_were_removed` |
| [A stale save beside a copy passed for a rotation while a program had the log open](stale-save-passed-for-a-rotation.md) | lost | mended | `a_stale_save_beside_a_copy_is_no_rotation` |
| [Typing that a paused tab took back stayed in silence, if another tab had saved it](taken-back-typing-stays.md) | lost | mended | `typing that a paused tab takes back is deleted or listed, though another has saved it` |
| [After a write-off, text that both sides had replaced is deleted again, though both new texts are lost](text-that-both-replaced-is-deleted-again.md) | lost | mended | `text_that_both_sides_replaced_stays_if_both_new_texts_are_lost` |
| [Two histories of the ledger were taken for one, and saved edits vanished](two-histories-taken-for-one.md) | lost | mended | `histories_that_differ_only_in_a_setting_are_told_apart_whichever_is_longer` |
| [Two peers wrote one `data` folder, and saved lines vanished](two-peers-wrote-one-data-folder.md) | lost | mended | `two_folders_that_share_their_data_do_not_run_together` |
| [A wording that was being typed for a conflict was thrown away](typed-wording-was-thrown-away.md) | lost | mended | `a wording that is being typed outlasts other conflicts, a colleague's key and their settlement` |
| [An undo selected a colleague's new passage, and the next key deleted that](undo-selected-a-colleagues-passage.md) | lost | mended | `an undo does not select the text that has replaced %s of an old selection` |
| [A peer took out one copy of a doubled entry while a colleague deleted the other](undoing-a-double-lost-both-copies.md) | lost | mended | `a_doubled_entry_stands_once_whichever_copy_a_colleague_deletes` |
| [A save that paused or broke off deleted the rest of its document](unfinished-save-was-imported.md) | lost | mended | `so_is_one_that_has_its_users_change_above_the_cut_or_across_it` |
| [A warning that could not be printed ended `mirror`, and made `edit` delete its copy](unprintable-warning-ended-a-command.md) | lost | mended | `a_warning_that_cannot_be_printed_ends_nothing` |
| [A give-up or a write-off dropped text that a peer held and did not show, with no report](unshown-text-went-unreported.md) | lost | mended | `edits_that_a_shipmate_only_carries_are_reported_when_their_document_is_given_up` |
| [Six storms in 5,000 failed, and one seemed to lose an edit on a damaged disk](untraced-failures-of-plain-storms.md) | lost | mended | `every_kept_history_passes` |
| [The way out of a fork dropped an edit in silence](way-out-of-a-fork.md) | lost | mended | `an_import_names_every_file_whose_edits_stayed_on_a_retired_laptop` |
| [Backspaces at a tab that is just waking delete saved text in front of its typing](woken-tab-deletes-saved-text.md) | lost | mended | `web/src/sync/tab.test.ts` |
| [A tab that woke after a takeover could show a wrong text, and lose all later typing](woken-tab-went-on-with-shared-typing.md) | lost | mended | `a tab that learns from %s that another has gone on with its typing lists it, and neither sends any more of it` |
| [Keys that waited behind a long task hid a takeover, and were lost in silence](woken-tab-wiped-out-the-news-of-a-takeover.md) | lost | mended | `and though the keys come before the other's writes` |
| [A typed wording vanished after a rename, and an untouched one came back and took the keys](wording-was-tied-to-a-name.md) | lost | mended | `a wording that is being typed outlasts a rename of its document` |
| [A write-off could take text that a sound partial peer still held](write-off-takes-what-a-partial-peer-holds.md) | lost | mended | `rigs/lab/histories/lost-cut-beneath-a-partial-shipmate.txt` |
| [A write-off undid saved edits, and their author was told nothing](write-off-went-unreported.md) | lost | mended | `a_peer_that_is_damaged_too_is_told_that_a_write_off_may_have_cost_its_edits` |
| [A wrong clock ended the week in which a thief's wipe can be undone](wrong-clock-deleted-withheld-versions.md) | lost | mended | `withheld_versions_go_after_a_week_of_the_fleets_age_whatever_the_clock_says` |
| [After a backup was put back, edits that were back were listed as taken out](a-backup-listed-edits-that-were-back.md) | wrong | mended | `a_holder_that_is_put_back_from_a_backup_does_not_list_what_is_back` |
| [A laptop with chosen folders hid its trash after a wipe, and called a document deleted for good](a-camp-guessed-an-emptied-trash.md) | wrong | mended | `a laptop with chosen folders has the trash after a wipe, and does not guess that it was emptied` |
| [On a very thin link, a checkpoint delays the warning that a paste is on its way](a-checkpoint-delays-the-warning-of-a-paste.md) | wrong | mended | `the_warning_of_a_paste_goes_ahead_of_it` |
| [A rare choice dropped both versions of a line](a-choice-can-drop-both-versions-of-a-line.md) | wrong | mended | `a_choice_does_not_drop_both_versions_of_a_line` |
| [After a settlement was undone, a choice doubled some words](a-choice-doubled-words-after-an-undo.md) | wrong | mended | `no_choice_doubles_words_once_a_settlement_is_undone` |
| [A choice could run two lines together, or break one](a-choice-ran-two-lines-together.md) | wrong | mended | `a_choice_runs_no_line_into_one_that_only_the_rival_added` |
| [A running copy of the tree's root stayed unknown to the council](a-copy-of-the-root-splits-the-tree.md) | wrong | mended | `a_copy_of_the_root_does_not_keep_the_voters_apart` |
| [Two files under one name made a peer rewrite a link to a third](a-crossed-name-rewrote-another-folders-link.md) | wrong | mended | `a_wiki_link_means_only_the_nearest_file_of_its_name` |
| [A delete that a write-off had undone was called exact](a-damage-report-called-a-delete-exact.md) | wrong | mended | `a_delete_that_was_written_off_is_not_exact_because_another_deletes_its_text_again` |
| [A download into a mirror became an empty document, and a file with a long header was refused](a-download-became-an-empty-document.md) | wrong | mended | `a_download_that_begins_as_an_empty_file_becomes_an_attachment` |
| [A folder's rename that is retried across a restart moves attachments again](a-folders-rename-retried-across-a-restart-moves-attachments-again.md) | wrong | mended | `attachments_keep_step_with_what_is_done_to_documents` |
| [A gap in a history went unnoticed if both its ends read the same](a-gap-with-equal-ends-goes-unnoticed.md) | wrong | mended | `a_gap_is_noticed_though_both_its_ends_read_the_same` |
| [A guest that is cut off in its first catch-up answers searches from the little that has come](a-guest-cut-off-midway-finds-nothing.md) | wrong | mended | `a_guest_whose_host_goes_away_midway_lists_nothing_until_the_rest_has_come` |
| [A held key took every document back](a-held-key-took-every-document-back.md) | wrong | mended | `neither a held Enter nor a double click takes every document back` |
| [A key with an old base garbled a number unmarked, if anyone had just typed](a-key-with-an-old-base-passed-for-typing.md) | wrong | mended | `a_key_with_an_old_base_is_held_against_a_colleagues_change_whoever_has_just_typed` |
| [An edit went unsealed if its laptop slept through the absence](a-laptop-slept-through-its-absence.md) | wrong | mended | `an_edit_is_late_though_its_laptop_sleeps_through_the_absence` |
| [Under `mirror`, a late close counted as a second load](a-late-close-counted-as-a-load.md) | wrong | mended | `a_late_close_is_no_second_load` |
| [After `revoked-edits leave-out`, a shipmate warned for good of a last copy](a-left-out-file-stayed-unsent.md) | wrong | mended | `a_file_that_a_revocation_has_unlisted_is_not_at_stake` |
| [A line that is pasted with a bullet, and then deleted, loses its conflict](a-line-copied-with-a-bullet-loses-its-conflict.md) | wrong | mended | `a_line_keeps_its_conflict_if_it_is_pasted_with_other_words_before_it_is_deleted` |
| [`mirror --put-back` put a line under another heading](a-line-was-put-back-under-another-heading.md) | wrong | mended | `a_line_is_put_back_under_its_own_heading` |
| [A line that has U+FFFE could not be replaced](a-line-with-fffe-could-not-be-replaced.md) | wrong | mended | `a_text_may_have_any_character` |
| [A document shows another document's photograph, and settling two versions of a file breaks its links](a-log-showed-another-cameras-photograph.md) | wrong | mended | `two_cameras_that_use_one_name_keep_their_own_links` |
| [After damage, a time before the history began gave its oldest text](a-lost-era-backdated-a-text.md) | wrong | mended | `lives_that_once_failed_hold` |
| [Mirroring a git clone brought back deleted and renamed documents](a-mirrored-clone-revived-documents.md) | wrong | mended | `a_clone_with_no_bases_revives_no_document_in_silence` |
| [While a move between folders arrives, its files are missing or doubled, and their author may list them again](a-move-hid-or-doubled-attachments.md) | wrong | mended | `no_history_of_moves_shortens_or_doubles_a_list` |
| [A garbled line that was moved in one edit, or in part, lost its conflict](a-moved-line-loses-its-conflict.md) | wrong | mended | `a_line_that_is_moved_keeps_its_conflict_and_so_does_a_restore_across_the_move` |
| [A moved line undid a delete, or stood twice, with no conflict](a-moved-line-undid-a-delete-beside-another.md) | wrong | mended | `no_line_is_back_or_doubled_without_a_mark` |
| [A line that one person moved and another deleted came back unmarked](a-moved-line-undid-a-delete.md) | wrong | mended | `a_line_that_one_moves_and_another_deletes_is_a_conflict` |
| [When two sites archived a folder alike, the new files of one went to the archive too](a-new-folder-followed-a-rival-rename.md) | wrong | mended | `a_folder_that_is_begun_anew_follows_no_rival_rename_of_the_old_one` |
| [A parcel's answer that is packed at once does not count as delivery](a-prompt-answer-is-no-delivery.md) | wrong | mended | `an_answer_that_is_packed_at_once_counts_as_delivery_on_every_laptop` |
| [The side of one who corrected a line just after adding it never came](a-prompt-side-never-came.md) | wrong | mended | `a_prompt_author_who_corrects_a_line_that_it_has_just_added_has_a_side` |
| [A quiet day in a rotated log gave its oldest archive a false conflict](a-quiet-day-spoilt-the-oldest-archive.md) | wrong | mended | `the_empty_archives_of_quiet_days_move_up_like_any_others` |
| [A reader brings a shipmate's last keys home unsealed](a-reader-brings-a-last-key-home-unsealed.md) | wrong | mended | `a_reader_alone_brings_a_last_key_home_with_its_seal` |
| [A refresh could put an insert behind text that it stood before](a-refresh-followed-a-marker-past-carried-text.md) | wrong | mended | `a_refresh_does_not_follow_a_marker_past_text_that_another_carrier_has_put_before_it` |
| [A refused Apply looked like a success](a-refused-apply-looked-like-a-success.md) | wrong | mended | `an Apply that is refused says so, though its conflict has gone` |
| [A damaged disk refused a read, and answered it in the same instant when it was asked again](a-refused-read-was-answered-at-the-second-try.md) | wrong | mended | `a_read_that_a_damaged_disk_has_refused_is_refused_when_it_is_asked_again_at_once` |
| [An insert can pass text that a thief aboard had hidden, and be called exact](a-reissued-insert-changed-sides-unreported.md) | wrong | mended | `an_edit_comes_home_on_its_side_of_text_that_a_thief_has_hidden` |
| [A removed person's typing went in under the next person's name](a-removed-persons-typing-went-in-under-the-next-name.md) | wrong | mended | `a removed person's typing is saved only if they come back, and now %s signs in` |
| [A renamed attachment lost its file's changes, mode or spelling](a-renamed-attachment-left-its-file-behind.md) | wrong | mended | `a_changed_picture_follows_a_rename_but_replaces_no_twin_of_a_deleted_one` |
| [The preview hid a log line whose label came again](a-repeated-label-hid-a-log-line.md) | wrong | mended | `two lines of a log with one label both show` |
| [A replaced laptop was listed as a protected folder's editor, and was refused](a-replaced-editor-is-listed-and-refused.md) | wrong | mended | `the_laptop_that_replaces_an_editor_is_an_editor` |
| [A replacement brought back text that a colleague had deleted](a-replacement-undid-a-delete.md) | wrong | mended | `a_paste_is_refused_rather_than_type_over_a_delete_that_it_has_not_seen` |
| [An `absent` report took its earlier verdict back during any later preview](a-report-returns-with-its-folder-unlooked.md) | wrong | mended | `only_the_markers_say_whether_a_write_off_has_taken_an_edit_that_a_preview_lacks` |
| [A restore from the trash took the wrong attachment, a document's name, or the author's credit](a-restore-took-the-wrong-attachment-or-name.md) | wrong | mended | `a_restore_takes_the_last_deleted_keeps_its_author_and_takes_nobodys_name` |
| [`import BACKUP --replace` put an archived attachment over the new one with its old name](a-restored-export-replaced-a-namesake.md) | wrong | mended | `a_restored_export_follows_a_rename_and_spares_what_has_the_old_name` |
| [After a give-up and a restart, a sound peer doubted its disk](a-retired-peer-doubts-its-disk-after-a-crash.md) | wrong | mended | `a_disk_is_not_in_doubt_because_its_last_seal_went_with_a_document_that_was_given_up` |
| [After any retirement, a camp on parcels and its base warned for good of files that the other has](a-retirement-made-parcel-sites-warn-for-good.md) | wrong | mended | `parcels_end_the_doubt_that_a_retirement_casts_on_what_crossed_by_link` |
| [An edit that was issued again split a colleague's word](a-returning-edit-split-a-word.md) | wrong | mended | `an_insert_does_not_split_a_word_of_which_the_old_copy_has_only_the_start` |
| [A rival's line could stand outside its conflict's mark](a-rivals-line-can-stand-outside-its-mark.md) | wrong | mended | `a_rivals_line_is_one_conflict_with_the_text_that_was_typed_anew_though_lines_were_added_after_that` |
| [Under `mirror --encoding`, a rotation garbled the whole log](a-rotation-garbled-a-log-under-an-encoding.md) | wrong | mended | `an_archive_or_a_copy_of_a_file_in_utf_8_is_read_so_whatever_the_loggers_encoding` |
| [A log that was rotated while `mirror` was stopped stood twice](a-rotation-with-no-mirror-doubled-the-log.md) | wrong | mended | `a_log_that_is_rotated_while_no_mirror_runs_is_not_doubled` |
| [The retry of a saved edit was refused as protected](a-saved-edit-was-called-protected.md) | wrong | mended | `a_saved_edit_is_not_called_protected_after_its_peer_has_lost_its_receipts` |
| [A second key with an old base garbles a word, with no conflict](a-second-key-with-an-old-base-garbles-a-word.md) | wrong | mended | `a_second_key_with_an_old_base_is_no_live_typing_beside_an_old_change` |
| [A settlement garbled an edit to words that were in no dispute](a-settlement-garbled-a-crossing-edit.md) | wrong | mended | `a_settlement_leaves_the_words_that_every_side_has_to_a_crossing_edit` |
| [Ctrl D and Space replaced every occurrence of a search hit](a-shortcut-ended-pointing.md) | wrong | mended | `nor after %s on a search hit` |
| [The side of a corrected restore quoted lines that its rival had appended](a-side-had-a-rivals-appended-lines.md) | wrong | mended | `the_side_of_a_restore_that_was_corrected_twice_has_no_lines_that_a_rival_appended` |
| [A side lacked a word whose copy had gone as spare, and to choose it deleted that word](a-side-lacked-a-word-that-went-as-a-spare-copy.md) | wrong | mended | `no_choice_deletes_a_word_that_two_settled_on_though_only_one_copy_of_it_is_left` |
| [With a clock that is behind, `trash restore` brought back a file's outdated version](a-slow-clock-restored-an-outdated-file.md) | wrong | mended | `the_last_to_be_deleted_is_the_first_in_the_trash_though_its_deleters_clock_is_behind` |
| [A woken tab with no Web Locks puts typing in the wrong entry](a-woken-tab-without-locks-misplaces-typing.md) | wrong | mended | `a woken tab types on in its new entry, %s that is back` |
| [An edit that a write-off had kept was called absent while its peer caught up with a second one](absent-before-a-second-write-off.md) | wrong | mended | `every_kept_history_passes` |
| [When one laptop of a ship comes back, its absent shipmate is counted as in contact for some seconds](absent-shipmate-counted-in-contact.md) | wrong | mended | `a_link_that_comes_back_brings_no_word_of_peers_that_have_gone_meanwhile` |
| ["Add at the end" could say "Added" and add nothing](add-at-the-end-added-nothing.md) | wrong | mended | `refused text that was added at the end and deleted can be added again` |
| [A folder that is added later has a history that begins too early, so a restore takes out older work](added-folder-has-a-backdated-history.md) | wrong | mended | `the_history_of_an_added_folder_begins_when_it_arrives` |
| [The advice of `import` erased colleagues' work](advice-to-replace-erased-other-work.md) | wrong | mended | `the_advice_for_a_file_that_no_peer_has_concerns_only_that_file` |
| [While no checkpoint had any text, an emptied disk passed for a sound one](an-emptied-disk-passed-for-sound-in-a-young-fleet.md) | wrong | mended | `an_emptied_disk_knows_that_it_is_one_though_no_checkpoint_has_any_text` |
| [An old copy that was behind imposed a guess on a shipmate's order](an-old-copy-that-was-behind-imposed-a-guess.md) | wrong | mended | `an_old_copy_that_is_behind_takes_a_shipmates_order_among_text_that_it_lacks` |
| [An edit with an older base made "58 psi" of 48 and 55, with no conflict](an-older-base-garbled-a-number.md) | wrong | mended | `two_changes_to_one_sentence_are_a_conflict_in_which_each_can_be_chosen` |
| [A wording that its author had replaced was offered as a side](an-outdated-wording-was-offered-as-a-side.md) | wrong | mended | `a_wording_that_an_import_has_outdated_is_no_side_though_no_checkpoint_has_the_import` |
| [After a restore, `append` wrote an instrument's lines out of order](append-went-out-of-order-on-an-old-disk.md) | wrong | mended | `an_old_disk_lists_nothing_and_is_appended_to_only_once_it_has_caught_up` |
| [Deleting a document that is arriving answers `damaged`](arriving-document-is-called-damaged.md) | wrong | mended | `a_document_that_is_arriving_is_not_called_damaged_when_it_is_to_be_deleted` |
| [Attachments that are added or replaced at sea do not follow a folder that is renamed meanwhile](attachments-do-not-follow-a-folder-renamed-elsewhere.md) | wrong | mended | `files_that_cross_a_folders_rename_follow_it_and_later_ones_stay` |
| [The bill and the silence go by the roster, which may not know who is aboard](bill-goes-by-the-roster.md) | wrong | mended | `a_guest_reads_at_a_paused_site_and_costs_it_nothing` |
| [`driftline_blocked_seconds` stood still while markers piled up](blocked-seconds-stood-still.md) | wrong | mended | `the_time_that_cleanup_has_waited_goes_on_rising_without_a_council` |
| [A member that had been in contact for under five seconds was shown as never heard](brief-contact-is-forgotten.md) | wrong | mended | `the_briefest_contact_is_remembered` |
| [Bringing back a revoked peer's edits garbled text, with no conflict](bring-back-garbled-text-unmarked.md) | wrong | mended | `a_sentence_that_both_sides_have_changed_comes_back_as_a_conflict` |
| [`bring-home` doubled edits that an absent member carried](bring-home-doubled-what-a-member-carried.md) | wrong | mended | `text_that_was_brought_home_stands_once_when_a_member_carries_it_in_too` |
| [`bring-home` of an older folder after a newer one brought deleted text back](bring-home-in-the-wrong-order.md) | wrong | mended | `an_older_folder_after_a_newer_one_brings_no_deleted_text_back` |
| [`bring-home` of a folder's rename leaves this side's attachments behind](bring-home-leaves-files-behind-a-rename.md) | wrong | mended | `this_sides_attachments_follow_a_folders_rename_that_is_brought_home` |
| [After `bring-home`, a carrier or an older folder brought deleted or doubled text](bring-home-let-old-text-come-back.md) | wrong | mended | `a_carrier_brings_back_nothing_old_though_the_bringer_is_gone` |
| [After a write-off, `bring-home` brought back what people had deleted since](bring-home-undid-deletes-after-a-write-off.md) | wrong | mended | `text_that_a_write_off_kept_and_a_person_deleted_does_not_come_home` |
| [A captured crew's laptops made their edits again at the same moment](captured-crew-did-not-take-turns.md) | wrong | mended | `a_correction_waits_for_the_shipmates_text_however_long` |
| [An edit that went along with its passage is `exact` if the carrier had heard of the delete](carrier-says-that-a-follower-stayed.md) | wrong | mended | `carrier_that_heard_the_delete_says_it_stayed` |
| [After a change of folders, status speaks of a new name, site or address](change-of-folders-is-called-a-new-name.md) | wrong | mended | see its file |
| [A click could settle another conflict](click-settled-another-conflict.md) | wrong | mended | `a link opens the conflict that it stands over, which is shown in its line` |
| [A click in the preview ticked another box](click-ticked-the-box-above.md) | wrong | mended | `the box under the pointer stays there when a colleague %s` |
| [`give-up` denied what it had done, and `status` dated a removal that would not come](commands-said-what-was-not-so.md) | wrong | mended | `the_policy_is_dated_only_if_it_will_remove_all` |
| [A colleague's edit left an input method's draft beside its result](composition-left-beside-its-result.md) | wrong | mended | `a composition is replaced by its result, though a colleague has written beside it: %j, %j` |
| [A peer became `confirmed` while an old copy hid edits that it held](confirmed-anew-beside-an-old-copy.md) | wrong | mended | `rigs/lab/histories/confirmed-beside-an-old-copy.txt` |
| [A laptop was confirmed with 1 of 21 documents](confirmed-on-a-stale-word.md) | wrong | mended | `a_gateways_word_from_before_an_outage_confirms_nobody` |
| [A peer was `confirmed` and `fresh` without stranded text that its neighbours showed](confirmed-without-a-neighbours-stranded-text.md) | wrong | mended | `a_restarted_peer_is_not_confirmed_without_the_stranded_text_that_its_neighbour_shows` |
| [A peer was `confirmed` without stranded text in another branch of the tree](confirmed-without-text-in-another-branch.md) | wrong | mended | `a_document_is_not_confirmed_without_stranded_text_in_another_branch_of_the_tree` |
| [A council of copies confirmed its text by its old roster](copies-confirmed-by-their-old-roster.md) | wrong | mended | `a_council_of_copies_does_not_confirm_itself_by_its_old_roster` |
| [A running copy of a folder acknowledged for its original](copy-acknowledged-for-its-original.md) | wrong | mended | `a_copy_of_a_folder_does_not_acknowledge_for_its_original` |
| [A voter and its running copy fork the ledger across a partition](copy-of-a-voter-forks-in-a-partition.md) | wrong | mended | `a_voter_and_its_running_copy_do_not_fork_across_a_partition` |
| [A voter and its running copy each went on as the only voter](copy-of-a-voter-went-on-alone.md) | wrong | mended | `a_voter_whose_running_copy_became_the_only_one_decides_nothing` |
| [A council of copies answered with old text after four minutes](council-of-copies-answered-with-old-text.md) | wrong | mended | `a_council_of_copies_answers_no_read_until_an_operator_restores_it` |
| [`restore-council` was accepted beside a living council, and forked the fleet](council-restored-while-it-lived.md) | wrong | mended | `a_working_council_is_not_restored_while_its_refusal_is_on_its_way` |
| [A change that crosses a folder's rename leaves a replaced or deleted file listed, unannounced](crossed-rename-left-the-wrong-attachment.md) | wrong | mended | `a_replaced_version_is_not_kept_by_a_rename_that_its_replacement_has_left` |
| [A damaged disk answered in its first seconds, before it had contact](damaged-disk-answered-before-its-first-contact.md) | wrong | mended | `a_bare_retry_at_the_start_of_a_damaged_disk_takes_effect_once` |
| [A dead link passed for alive for minutes, and old text for fresh](dead-link-passes-for-alive.md) | wrong | mended | `a_silent_link_is_stalled_within_a_fixed_time_whatever_its_round_trip_and_lag` |
| [A delete was `exact`, though the shore and a shipmate between them had deleted all of it](delete-that-did-nothing-called-exact.md) | wrong | mended | `a_delete_is_already_gone_if_a_shipmate_had_deleted_what_the_shore_had_not` |
| [An edit that was deleted with its anchor followed a moved passage, unreported](deleted-edit-followed-a-move-unreported.md) | wrong | mended | `an_edit_that_is_deleted_before_its_passage_changes_sides_has_not_moved` |
| [A revoked peer's text showed again on the laptop that had deleted it](deleted-text-shows-again.md) | wrong | mended | `a_revoked_peers_text_stays_deleted_when_a_shipmate_has_carried_the_delete` |
| [A dense storm with folders failed after a write-off](dense-storms-fail-after-a-write-off.md) | wrong | mended | `rigs/lab/histories/name-comes-back-before-a-start.txt` |
| [`doctor` and `losses` say that all is sound when the only copy of a file is ruined or gone](doctor-missed-a-ruined-attachment.md) | wrong | mended | `a_ruined_or_missing_only_copy_is_named_until_it_is_added_again` |
| [`doctor` and `export` passed off a damaged document as whole](doctor-misses-an-incomplete-document.md) | wrong | mended | `neither_the_doctor_nor_an_export_passes_off_what_is_left_of_a_document_as_whole` |
| [The doctor called a folder damaged after a plain power cut, and exited with 0 on damage if it salvaged](doctor-took-a-power-cut-for-damage.md) | wrong | mended | `a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing` |
| [A document that vanished together with both copies of the store's head was never fetched again](document-vanished-with-the-head.md) | wrong | mended | `a_document_that_vanishes_together_with_the_stores_head_is_fetched_again` |
| [A document's own socket was refused while an old disk caught up](documents-socket-waited-for-an-old-disk.md) | wrong | mended | `a_socket_waits_for_an_old_disk_to_catch_up_unless_it_is_an_editors` |
| [The page saved a draft a second time on an old disk](draft-doubled-on-an-old-disk.md) | wrong | mended | `typing that may have been saved does not go in again, though nothing stands in its place` |
| [Dropping one folder also dropped those that had only attachments](dropping-a-folder-dropped-those-with-only-attachments.md) | wrong | mended | `dropping_one_folder_keeps_those_that_have_only_attachments_or_only_trash` |
| [After a rename, `edit` saved a wholly new text into another document](edit-saved-into-another-document.md) | wrong | mended | `an_edit_stays_with_its_document_through_a_rename_though_every_word_changes` |
| [A holder's edits did not follow text that another put back or moved](edits-did-not-follow-put-back-text.md) | wrong | mended | `a_removed_holder_that_cannot_vouch_for_the_text_makes_its_edits_in_anothers` |
| [The editor showed an emoji that the peer had as two U+FFFD](emoji-in-halves.md) | wrong | mended | `an emoji that comes in halves is saved whole, and a lone half is shown as it is saved` |
| [A document whose text had been emptied was said to be kept](emptied-document-was-called-kept.md) | wrong | mended | `a_rename_that_crosses_an_emptying_is_not_said_to_have_kept_the_text` |
| [After an upgrade, a document that had been given up and left empty was on some peers only](empty-successor-was-on-some-peers-only.md) | wrong | mended | `one_that_was_left_empty_reaches_the_peers_that_read_of_it_after_their_upgrade` |
| [Emptying the trash took what its operator had not seen](emptying-took-unseen-trash.md) | wrong | mended | `emptying the trash spares what a colleague has put there since the question was asked` |
| [`--encoding` garbled a file that Driftline had written](encoding-garbled-an-exported-file.md) | wrong | mended | `a_file_means_the_same_in_any_encoding_and_with_any_line_ends` |
| [`--encoding` garbled lines that nobody had touched](encoding-garbled-exported-files.md) | wrong | mended | `an_encoding_garbles_no_file_that_was_exported` |
| [Entries conflicted in a log with no last line break](entries-conflicted-in-a-log-with-an-open-last-line.md) | wrong | mended | `entries that both add to a log with no last line break are no conflict` |
| [A line landed in another's log entry unmarked, while sound entries were a conflict](entries-of-two-authors-were-mixed-or-disputed.md) | wrong | mended | `a_line_that_lands_under_anothers_new_heading_is_a_conflict` |
| [Escape seemed to cancel a retirement](escape-seemed-to-cancel-a-retirement.md) | wrong | mended | `a request that the council cannot decide promises nothing, and Escape does not pass for cancelling it` |
| [An edit that had moved was called `exact` after damage had taken its report](exact-after-a-damaged-report.md) | wrong | mended | `a_report_that_is_damaged_is_made_anew_from_its_receipt` |
| [After an upgrade, an edit was reported `exact` though its neighbours had changed sides](exact-after-an-upgrade-with-changed-sides.md) | wrong | mended | `a_passage_rests_on_the_next_character_once_its_author_has_deleted_the_one_that_it_began_at` |
| [After damage, an edit from an earlier absence was called `exact` without a look](exact-after-damage-of-an-edit-from-an-earlier-absence.md) | wrong | mended | `an_edit_from_an_earlier_absence_that_damage_has_stranded_is_still_looked_at` |
| [An edit that stood before its anchor was called exact, if its first character had been deleted](exact-before-its-anchor.md) | wrong | mended | `an_edit_whose_first_character_is_deleted_stays_behind_an_anchor_that_a_thief_had_hidden` |
| [An edit that a write-off has taken is still reported as `exact`](exact-beside-a-write-offs-loss.md) | wrong | mended | `an_edit_that_never_died_is_absent_if_it_is_written_off` |
| [An edit was called `exact` though a peer that was removed with its author had deleted its anchor](exact-beside-another-removed-peers-delete.md) | wrong | mended | `a_members_delete_is_a_rival_though_it_is_removed_soon_after` |
| [An edit was called `exact` though nothing was left to show that](exact-without-evidence.md) | wrong | mended | `an_edit_that_a_shipmate_handed_in_is_unchecked_only_if_cleanup_has_taken_the_evidence` |
| [A file that was exported from a trimmed view was said to hold edits that the peer lacked](export-from-a-trimmed-view.md) | wrong | mended | `an_export_from_a_trimmed_view_is_not_taken_to_hold_edits_that_the_peer_lacks` |
| [An export says that it covers a folder which has not arrived](export-passes-over-an-arriving-folder.md) | wrong | mended | `commands_say_when_a_peer_lacks_folders_for_what_they_do` |
| [A file with no base that is imported on two peers apart stands twice](file-imported-on-two-peers-apart.md) | wrong | mended | `a_new_file_that_is_imported_on_two_peers_apart_stands_twice_as_a_conflict` |
| [A file that has crossed by parcel is called unsent for good](file-sent-by-parcel-stayed-unsent.md) | wrong | mended | `a_preview_goes_with_its_entry_and_a_file_when_it_is_asked_for` |
| [The page, `status` and the metrics call a laptop safe while it has the only copy of a file](files-were-called-safe.md) | wrong | mended | `every_holder_of_a_file_that_has_not_left_says_so` |
| [A final report changed, or became provisional again](final-report-changes.md) | wrong | mended | `a_final_report_stays_final_through_another_return` |
| [An edit that died twice is `exact` though the fleet had deleted its anchor](first-anchor-is-forgotten.md) | wrong | mended | `a_look_between_two_issues_keeps_the_first_anchor` |
| [An edit that the first release made at sea merges with no conflict shown](first-releases-edits-have-no-seals.md) | wrong | mended | `an_unsent_edit_that_meets_a_correction_is_a_conflict` |
| [A bit in `usage.json` silences the whole site](flipped-bit-uses-up-the-budget.md) | wrong | mended | `a_count_that_the_disk_has_changed_is_not_believed` |
| [An edit that went along with a moved anchor was called `exact`](follower-called-exact.md) | wrong | mended | `an_edit_that_goes_along_with_a_moved_anchor_has_moved` |
| [An edit is `exact` though it followed a shipmate's edit that moved without a claim](follower-of-an-unclaimed-move.md) | wrong | mended | `an_edit_that_follows_an_unclaimed_move_is_moved` |
| [The saved edits of a fork's abandoned side never came home](forks-were-never-healed.md) | wrong | mended | `the_edits_of_a_forks_abandoned_side_come_home_once` |
| [When its link came back, a ship called a text `fresh` that lacked the edits of the outage](fresh-just-after-an-outage.md) | wrong | mended | `a_ship_whose_link_comes_back_is_not_fresh_before_the_edits_of_the_outage_have_come` |
| [A text was called fresh while edits were known to be missing](fresh-while-edits-are-known-to-be-missing.md) | wrong | mended | `a_document_is_not_fresh_while_a_paste_is_on_its_way` |
| [On a full disk, a read showed another's delete, which a power cut then took back](full-disk-shows-what-a-power-cut-takes.md) | wrong | mended | `what_a_full_disk_shows_outlasts_a_power_cut` |
| [What changed while a folder was dropped is dated before the drop](gap-in-a-history-is-dated-too-early.md) | wrong | mended | `the_history_of_a_folder_that_is_joined_again_begins_anew` |
| [After `git clean -x`, `mirror` undid saves of pictures, revived deleted ones, and marked plain corrections](git-clean-made-a-mirror-forget-its-files.md) | wrong | mended | `a_mirror_whose_bases_are_cleaned_away_goes_on_as_before` |
| [A removed ship's edit to a document that was given up got no report, and its sound disk was blamed](give-up-blames-a-sound-disk.md) | wrong | mended | `a_removed_peers_edit_is_reported_whenever_its_document_is_given_up` |
| [`give-up` began a document anew with a scrap, and not with what could be read](give-up-kept-only-a-scrap.md) | wrong | mended | `a_document_begins_anew_with_what_was_read_and_not_with_a_scrap_that_was_left_out` |
| [A give-up was agreed before its successor had left the laptop](give-up-overtook-its-text.md) | wrong | mended | `a_successor_that_is_on_its_way_is_neither_missing_nor_made_empty` |
| ["Go there" and search hits selected other text](go-there-selected-other-text.md) | wrong | mended | `an operator removes a ship, which returns and is told where its edits went` |
| [`restore --all` restored the wrong attachments after a backup, or after a rename](going-back-misjudged-attachments.md) | wrong | mended | `going_back_on_a_backup_guesses_at_no_attachment` |
| [`restore --all` took things out of the trash that had not been listed at that time](going-back-took-too-much-out-of-the-trash.md) | wrong | mended | `going_back_leaves_in_the_trash_what_was_there_then_or_did_not_exist` |
| [After damage to an old copy, passages at one place stand in another order until they are home](guessed-old-copy-swaps-passages.md) | wrong | mended | `a_peer_says_that_the_order_of_a_damaged_old_copy_is_a_guess_and_when_it_changes_back` |
| [A guest never gets a renamed folder, and at a camp cannot list](guest-lacks-moved-documents.md) | wrong | mended | `a_guest_gets_the_documents_that_were_moved_into_its_folder` |
| [A guest was told to wait for contact that it had](guest-was-told-to-wait-for-contact.md) | wrong | mended | `a_guest_whose_ticket_is_with_a_stalled_council_is_not_told_to_wait_for_contact` |
| [Guests were told wrongly of their tickets and last copies](guests-were-misinformed.md) | wrong | mended | `an_unused_ticket_whose_inviter_has_restarted_is_said_to_wait` |
| [A logger's half line was imported, and then doubled](half-line-of-a-logger-was-imported.md) | wrong | mended | `a_loggers_half_line_waits_for_its_end_and_holds_up_no_update` |
| [A link to a tab led to the top, and a figure's picture showed as code](handbooks-tabs-and-figures-were-misread.md) | wrong | mended | `is drawn as its author meant` |
| [A fetch that the budget or a pause holds up is said to wait for a laptop](held-up-fetch-blamed-an-absent-laptop.md) | wrong | mended | `a_fetch_that_a_pause_holds_up_says_so` |
| [After a folder is dropped and joined again, its history has a wrong date, and `restore --before` finds nothing to do](history-of-a-folder-joined-again.md) | wrong | mended | `the_history_of_a_folder_that_is_joined_again_begins_anew` |
| [The History page showed another document, and offered to erase it](history-page-showed-another-document.md) | wrong | mended | `the page stays with its document through a rename, a reload, an erasure and the trash` |
| [`import` changed the twin of a step that repeats in a renumbered list](import-changed-a-steps-twin.md) | wrong | mended | `a_change_goes_to_its_own_line_among_twins` |
| [A large import was cut in mid-line](import-cut-a-line-in-two.md) | wrong | mended | `a_large_paste_leaves_the_line_below_it_to_a_colleague` |
| [`import` doubled a last line in brackets that both sides had corrected alike](import-doubled-a-correction-in-brackets.md) | wrong | mended | `the_same_change_counts_once` |
| [`import` doubled a ticked job in a plain list, and kept one that was struck](import-doubled-a-job-in-a-plain-list.md) | wrong | mended | `changes_to_different_lines_merge_in_silence` |
| [`import` changed a form that had got another name, with no warning](import-filled-in-another-form.md) | wrong | mended | `a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict` |
| [`import` gives a note to the item that has taken its own item's place, with no warning](import-hands-a-note-to-another-item.md) | wrong | mended | `a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict` |
| [`import` does not name a change if a heading further up has been reworded](import-heeds-only-the-nearest-heading.md) | wrong | mended | `a_change_under_a_heading_that_the_other_side_has_reworded_is_named` |
| [`import` put its lines ahead of a colleague's that went on with the same section](import-jumped-ahead-of-a-colleagues-lines.md) | wrong | mended | `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` |
| [`import` kept, with no warning, a line that one side deleted and the other moved and changed](import-kept-a-deleted-line-that-was-moved-and-changed.md) | wrong | mended | `a_line_that_one_moved_and_the_other_deleted_is_named` |
| [`import` still put a reading under the wrong heading, in a text with a title, rules or no blank lines](import-knew-too-few-headings.md) | wrong | mended | `a_change_stays_under_its_heading_where_sections_have_the_same_lines` |
| [`import` leaves a note under another item if its own has been moved or dropped](import-leaves-a-note-whose-item-is-gone.md) | wrong | mended | `a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict` |
| [`import` put a line that was added to a section under another heading](import-left-an-addition-under-another-heading.md) | wrong | mended | `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` |
| [`import` mistook one line for another, and rewrote more than its user had changed](import-mistook-lines.md) | wrong | mended | `no_new_line_is_lost_and_none_is_made_up_however_often_a_file_is_imported` |
| [`import` of a changed column mistook the rows of a table, or typed them anew](import-mistook-rows-of-readings.md) | wrong | mended | `rows_that_were_swapped_or_shifted_take_no_word_of_anothers` |
| [`import` put a tick or a reading under the wrong heading](import-moved-a-change-to-another-section.md) | wrong | mended | `a_change_stays_under_its_heading_where_sections_have_the_same_lines` |
| [An import of a salvage made documents of `lost+found/`](import-of-a-salvage-published-its-oddments.md) | wrong | mended | `an_import_of_a_salvage_leaves_its_oddments_out_but_no_document_that_is_named_like_them` |
| [`import` typed in again what the peer had yet to get back](import-on-an-old-disk.md) | wrong | mended | `an_import_on_an_old_disk_waits_for_what_that_lacks` |
| [`import` put an indented note under a colleague's new item](import-put-a-note-under-another-item.md) | wrong | mended | `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` |
| [After `import` had corrected an item of one word, a late tick landed on the next line](import-retyped-a-corrected-item.md) | wrong | mended | `a_late_word_in_a_line_that_was_typed_anew_is_a_conflict` |
| [`import` put a new section in the middle of a colleague's new one](import-split-a-new-section.md) | wrong | mended | `a_new_section_does_not_split_one_that_a_colleague_wrote_in_the_place_of_another` |
| [`import` puts any line that is indented further ahead of a colleague's, with no warning](import-takes-a-deeper-line-for-a-note.md) | wrong | mended | `different_lines_that_both_added_at_one_place_follow_each_other_and_are_named` |
| [`import` took one `---` rule for another](import-takes-a-rule-for-its-twin.md) | wrong | mended | `a_rule_is_not_taken_for_its_twin` |
| [`import` put a colleague's change on the wrong row, if two rows had swapped their times](import-took-swapped-rows-for-corrected.md) | wrong | mended | `rows_that_were_swapped_or_shifted_take_no_word_of_anothers` |
| [`import` typed a section again that a colleague had deleted](import-typed-a-deleted-section-again.md) | wrong | mended | `lines_that_only_a_colleague_has_touched_stay_deleted` |
| [A file with no base doubled lines on a ship that was cut off](import-with-no-base-on-a-cut-off-ship.md) | wrong | mended | `a_file_with_no_base_adds_to_no_document_while_its_site_is_cut_off` |
| [`import` took bases that it could not use for none, and misnamed files](import-without-its-bases.md) | wrong | mended | `a_base_that_cannot_be_read_or_written_is_not_taken_for_none` |
| [An imported line lost its spaces and its end, if a colleague deleted the line that it replaced](imported-line-lost-its-spaces.md) | wrong | mended | `a_new_line_in_the_place_of_one_that_a_colleague_deleted_stays_whole` |
| [An import, or an edit on a metered link, garbled a word with no conflict](imports-and-metered-edits-passed-for-live-typing.md) | wrong | mended | `an_import_is_never_live_typing` |
| [A `give-up` that was interrupted gave the document up later, held up the next, and could double its text](interrupted-give-up-went-on.md) | wrong | mended | `a_give_up_that_is_interrupted_while_it_finds_no_council_changes_nothing_and_holds_up_no_other` |
| ["Keep" was confirmed for a passage that a colleague had reworded](keep-was-confirmed-for-another-wording.md) | wrong | mended | `settling_ends_it_everywhere_and_may_be_asked_again` |
| [Keep was overruled in silence, and a kept conflict came back](keeping-a-passage-left-no-record.md) | wrong | mended | `a_conflict_that_is_kept_does_not_come_back` |
| [An edit that a write-off has kept is `absent` while its document is a preview](kept-edit-is-absent-in-a-preview.md) | wrong | mended | `only_the_markers_say_whether_a_write_off_has_taken_an_edit_that_a_preview_lacks` |
| [An edit that a write-off had kept became `absent` once its text was deleted](kept-edit-turned-absent.md) | wrong | mended | `an_edit_that_a_write_off_has_kept_is_neither_absent_nor_in_doubt_once_its_text_is_deleted` |
| [A killed import's request arrived after the next import, and doubled its lines](killed-imports-request-arrived-late.md) | wrong | mended | `a_killed_imports_request_that_arrives_after_the_next_import_doubles_nothing` |
| [`lacks` left out a run of which the peer had only a part](lacks-part-of-a-run.md) | wrong | mended | `a_run_is_lacking_until_all_of_it_has_come` |
| [An operator's own large claim lets it restore a council that lives](large-claim-hides-a-living-council.md) | wrong | mended | `an_idle_council_is_not_restored_while_the_request_is_on_its_way` |
| [A late edit within text that `import` typed anew lands behind it, and can run into the next line](late-edit-leaves-text-that-was-typed-anew.md) | wrong | mended | `a_late_word_in_a_line_that_was_typed_anew_is_a_conflict` |
| [A late edit took a word of one character that `import` had corrected](late-edit-took-an-imported-digit.md) | wrong | mended | `a_late_word_in_a_line_that_was_typed_anew_is_a_conflict` |
| [A late give-up puts back text that somebody else has put back too](late-give-up-doubles-its-text.md) | wrong | mended | `giving_up.py late_give_up_doubles_its_text` |
| [A give-up that is agreed after the command has timed out leaves the document empty](late-give-up-leaves-it-empty.md) | wrong | mended | `the_name_never_reads_empty_whenever_a_give_up_is_cut_short` |
| [A ship that left a thief's council undid its own changes to attachments](leaving-a-thief-undid-changes-to-attachments.md) | wrong | mended | `a_ship_that_leaves_a_thief_keeps_its_changes_to_attachments_and_not_the_thiefs` |
| [A line between two added lines was a conflict](line-between-two-added-lines.md) | wrong | mended | `a_line_may_come_between_two_that_were_added_one_after_the_other` |
| [A section that two people added in different places stood twice, unmarked](lines-added-in-two-places-were-unmarked.md) | wrong | mended | `a_step_that_both_add_in_different_places_is_a_conflict_and_a_tick_is_none` |
| [An edit that was clear of stranded text changed sides with some that is not reported as moved](live-edit-is-passed-by-a-follower.md) | wrong | mended | `an_edit_that_the_carrier_lacked_is_moved_with_its_passage` |
| [On a starved machine, a council that was alive was restored](living-council-is-restored-under-load.md) | wrong | mended | `an_operator_that_is_removed_from_a_slow_fleet_waits_for_its_admission` |
| [A line of a log vanished from the preview](log-line-vanished-as-a-link-definition.md) | wrong | mended | `nor is %j, which nothing links to, left out` |
| [An edit is `moved` because another part of its anchor's edit has moved](move-spread-through-an-edit-of-several-patches.md) | wrong | mended | `an_edit_does_not_follow_a_move_that_another_part_of_its_anchors_edit_has_made` |
| [An edit was called `moved` though its anchor had moved before it was typed](moved-after-the-move.md) | wrong | mended | `an_edit_is_exact_though_text_came_and_went_before_its_passage` |
| [`export` could succeed without a document that had just been moved into a chosen folder](moved-document-was-not-arriving.md) | wrong | mended | `a_document_that_is_moved_into_a_chosen_folder_is_arriving_until_it_has_come` |
| [A laptop that moved to a cut-off ship made all its text `fresh`](moved-laptop-makes-a-ship-fresh.md) | wrong | mended | `a_laptop_that_moves_to_a_ship_with_no_link_makes_nothing_fresh_there` |
| [An edit that died twice is `moved` with an anchor that its author never saw](moved-with-an-anchor-from-its-first-issue.md) | wrong | mended | `an_edit_that_dies_twice_is_not_moved_with_an_anchor_that_its_author_never_saw` |
| [A stranded edit that was written off was called `moved` or `exact`](moved-without-being-issued-again.md) | wrong | mended | `a_stranded_edit_that_is_written_off_is_absent_though_cleanup_has_passed` |
| [A peer with some folders can be named a voter, and never takes the seat](named-voter-with-some-folders-never-sits.md) | wrong | mended | `commands_say_when_a_peer_lacks_folders_for_what_they_do` |
| [An edit that kept its place is `moved`, in one fuzz seed](needless-moved-in-a-storm.md) | wrong | mended | `rigs/lab/src/fleet/outcomes.rs` |
| [An edit was `moved` because its passage had passed deleted text](needless-moved-in-a-voyage.md) | wrong | mended | `an_edit_has_not_moved_if_its_passage_only_changes_sides_with_deleted_text` |
| [One emptied voter forked the ledger, if it had been seated again without noticing](new-seat-was-taken-on-trust.md) | wrong | mended | `council.py reseated_voter_forks` |
| [A newcomer that waited to be admitted went on showing a damaged copy](newcomer-kept-a-damaged-copy.md) | wrong | mended | `rigs/lab/histories/newcomer-with-an-old-copy.txt` |
| [An old copy showed edits that damage had taken, and the text of vanished ones was not handed back](old-copy-outlived-its-changes.md) | wrong | mended | `the_text_of_a_stranded_edit_that_has_vanished_is_handed_back_once_and_is_shown_no_more` |
| [A damaged peer's old copy shows an edit that it has reported lost, and so a retry stands twice there](old-copy-shows-a-lost-edit.md) | wrong | mended | `an_edit_that_only_an_old_copy_still_has_is_not_lost` |
| [A peer that was put back from a backup called its re-anchored edit `exact`](old-disk-calls-a-moved-edit-exact.md) | wrong | mended | `an_old_disk_does_not_call_exact_what_a_later_one_issued_again` |
| [An old disk gave its list at once, and `ls`, `search` and `export` never said that they might be old](old-disk-listed-in-silence.md) | wrong | mended | `an_old_disk_lists_nothing_and_is_appended_to_only_once_it_has_caught_up` |
| [Restored voters answer with old text while a sound ship in contact has the newer](old-disks-answer-while-a-sound-ship-feeds-them.md) | wrong | mended | `restored_voters_do_not_answer_while_a_ship_feeds_one_of_them` |
| [After a write-off, an old draft brings back typing that a colleague has deleted](old-draft-brings-back-deleted-typing.md) | wrong | mended | `a draft whose next id a write-off may have taken is listed, and not saved under a later one` |
| [A draft that another tab had saved was saved again after a day](old-draft-saved-twice.md) | wrong | mended | `a saved draft that a crash of the browser brings back is not saved again two days later` |
| [After a lost disk, an old erasure took the wordings of later conflicts](old-erasure-took-later-wordings.md) | wrong | mended | `a_disk_that_has_forgotten_an_erasure_spares_later_conflicts` |
| [With the parity lost, an old page of the table was believed, and a voter's records went back unseen](old-page-is-believed.md) | wrong | mended | `without_parity_no_old_page_or_sector_is_believed` |
| [A member is told of a refusal that it met before it joined](old-refusal-haunts-a-member.md) | wrong | mended | `a_removed_peer_is_not_told_of_a_refusal_from_before_it_joined` |
| [A peer that had lost its ledger fetched a given-up text again, and kept it for good](old-text-is-fetched-after-a-give-up.md) | wrong | mended | `old_text_that_a_peer_fetches_after_losing_its_ledger_is_given_up_again` |
| [The editor showed old text without saying so](old-text-without-a-warning.md) | wrong | mended | `a text is not fresh while a full disk keeps its changes away` |
| [An old voter counted itself among the voters that confirm it](old-voter-counted-itself.md) | wrong | mended | `an_old_voter_does_not_count_itself_among_those_that_confirm_it` |
| [Two peers could differ unseen in a document that had come to rest before they met](older-documents-were-never-compared.md) | wrong | mended | `a_difference_is_found_though_other_documents_have_come_to_rest_since` |
| [One correction inside a conflict can end it, though the text is still garbled](one-correction-can-end-a-conflict.md) | wrong | mended | `a_correction_of_one_sides_word_leaves_the_conflict` |
| [One protected folder stopped `restore --all` half way](one-protected-folder-stopped-restore-all.md) | wrong | mended | `going_back_is_held_to_its_preview_and_one_protected_folder_stops_no_other` |
| [A sound peer called its order a guess, in a document that it had not shown yet](order-guessed-in-an-arriving-document.md) | wrong | mended | `changes_that_die_before_their_document_has_arrived_leave_no_guess_of_its_order` |
| [A removal was made twice, and a revocation was dropped, by the file that keeps orders](order-was-carried-out-twice.md) | wrong | mended | `a_removal_whose_answer_a_restart_has_taken_is_not_done_again` |
| [Leaving a document during an upload drops the link, and Replace and Restore leave links on the wrong file](page-dropped-an-uploads-link.md) | wrong | mended | `a file gets its link though its document is left during the upload` |
| [The page showed a provisional report as final](page-hid-provisional.md) | wrong | mended | `a provisional report is shown as such until it is settled` |
| [The page showed an old disk's text with no warning](page-ignored-confirmed.md) | wrong | mended | `a text is not fresh on the word of a neighbour that may be as stale` |
| [The page said “Held by everyone” on a laptop with the last copy of a log](page-left-out-the-last-copy.md) | wrong | mended | `a retired laptop with the last copy of a shipmate's log gets the warning that…` |
| [Replacing `^` or `$` wrote between CR and LF](pattern-split-line-ends.md) | wrong | mended | `replacing the pattern %s splits no line end` |
| [A logger that paused between CR and LF left its document with CR alone](pause-in-a-line-end-changed-it.md) | wrong | mended | `an_editors_own_line_ends_are_no_change` |
| [`policy --warn-after` turned automatic removal back on](policy-completed-from-an-old-ledger.md) | wrong | mended | `half_a_policy_is_not_completed_from_an_old_ledger` |
| [The preview left out lines such as `[14:00]: Calm`](preview-hid-log-lines.md) | wrong | mended | `a line of a log is not taken for the definition of a link` |
| [A large preview was out of date for 29 s, or printed blank](preview-was-stale-or-blank-on-paper.md) | wrong | mended | `paper gets the whole text while the preview is still being made, and the screen says that it is` |
| [The times that `history` and `trash` printed did not undo a wipe](printed-time-did-not-undo-the-wipe.md) | wrong | mended | `the_time_that_history_prints_undoes_all_of_a_scripts_work` |
| [A line that was put back was run into a later one](put-back-ran-into-a-later-line.md) | wrong | mended | `a_line_that_is_put_back_is_not_run_into_a_later_one_that_looks_like_it` |
| [A correction in text that was put back has a false conflict](put-back-text-has-a-false-conflict.md) | wrong | mended | `a_correction_in_text_that_was_put_back_is_no_conflict` |
| [Putting written-off text back undid a saved delete](put-back-undoes-a-delete.md) | wrong | mended | `one_holders_corrections_stand_whichever_puts_the_text_back` |
| [A garbled number that is put back has lost its conflict](put-back-unmarks-a-garbled-number.md) | wrong | mended | `a_garbled_number_that_is_put_back_keeps_its_conflict` |
| ["Put back" did nothing, or ran two wordings together](put-back-wrote-words-that-nobody-wrote.md) | wrong | mended | `a_put_back_takes_out_only_the_text_that_was_named` |
| [A file whose folder was arriving was said not to exist](python-download-denied-a-file-that-was-arriving.md) | wrong | mended | `a_download_keeps_its_target_private_and_waits_for_the_whole_list` |
| [`state` gave an older edit's reach for the last one's](reach-after-a-recall.md) | wrong | mended | `a_recall_of_an_older_edit_leaves_the_reach_of_the_last` |
| [A reader could not finish a delete whose target its disk had lost](reader-cannot-finish-a-delete.md) | wrong | mended | `a_reader_has_the_others_finish_a_delete_whose_target_it_had_lost` |
| [Over one garbled real merge in 100 showed no conflict](real-merges-can-go-unmarked.md) | wrong | mended | `a_section_that_both_append_with_more_is_a_conflict_and_two_entries_of_one_form_are_none` |
| [A save whose lines recur was taken for a stale one](recurring-lines-look-stale.md) | wrong | mended | `a_save_that_returns_to_an_earlier_value_goes_in` |
| [A member that sent a peer's own packets back made it think that it had been reverted, and text stood twice](reflected-packet-passed-for-a-revert.md) | wrong | mended | `a_packet_that_is_sent_back_is_no_proof_of_a_revert` |
| [After a lost disk, a saved edit's retry was refused with no word of doubt](refusal-denied-an-earlier-try.md) | wrong | mended | `a_refusal_on_an_old_disk_does_not_deny_that_an_earlier_try_was_saved` |
| [Refused text was handed back garbled](refused-text-garbled.md) | wrong | mended | `refused_text_is_kept_as_its_author_last_saw_it` |
| [The report forgot that refused text had been added](refused-text-was-added-twice.md) | wrong | mended | `the report remembers that refused text was added, though it has been corrected since` |
| [An upload that was refused is listed minutes later, and can take a good file's path](refused-upload-appeared-later.md) | wrong | mended | `an_upload_that_is_refused_at_its_end_leaves_nothing` |
| [A revocation that was answered 503 was carried out later](rejected-motion-took-effect.md) | wrong | mended | `a_motion_that_may_have_left_is_never_called_rejected` |
| [After two files crossed under one name, a shipmate's link showed the other site's picture, with no warning](relinking-ended-the-warning-too-soon.md) | wrong | mended | `two_files_stay_rivals_while_a_link_may_lead_to_the_wrong_one` |
| [A removed peer took a shipmate's delete for its own side's, though the cut that it held showed a rival](removed-peer-forgot-the-cut-that-it-held.md) | wrong | mended | `a_shipmates_delete_is_a_rival_if_the_cut_that_a_removed_peer_holds_has_it_and_lacks_the_edit` |
| [With the other site removed, the only copy gave no warning](removed-site-counted-as-no-loss-of-a-copy.md) | wrong | mended | `a_site_knows_that_its_edits_have_no_other_copy_while_the_other_site_is_removed` |
| [After damage, an `unchecked` report went back to `exact` with no look](reopened-case-revived-an-exact.md) | wrong | mended | `a_provisional_exact_is_taken_back_as_soon_as_damage_takes_its_case` |
| [A word that an input method had only opened again was left beside its result](reopened-word-left-beside-its-result.md) | wrong | mended | `so is one that ends at once, even a word that was only opened again: %j, %j` |
| [A replay of saved changes put words in another order than they had aboard](replay-can-reorder-words.md) | wrong | mended | `the_crews_words_come_home_once_and_in_order_whatever_the_thief_has_done` |
| [A report had an imported phrase backwards](report-had-an-imported-phrase-backwards.md) | wrong | mended | `report_of_an_import_has_its_words_backwards` |
| [A report of text that is not in the document pointed at a place that had moved on](report-kept-a-stale-position.md) | wrong | mended | `a_report_points_at_its_place_for_as_long_as_any_id_holds_that` |
| [The page guessed why an edit had a report, and could be wrong](report-named-a-false-cause.md) | wrong | mended | `a_report_names_its_true_cause` |
| [A report told of the revocation of an earlier laptop with the same name](report-told-a-namesakes-story.md) | wrong | mended | `a report does not tell of the revocation of an earlier laptop with the same name` |
| [In mid-return, `reports` says that the fleet has lacked no edit](reports-denies-edits-during-a-return.md) | wrong | mended | `a_removed_camp_returns_by_parcel` |
| [`policy` said that the council might still agree to what it had never asked for](request-that-was-never-made-called-pending.md) | wrong | mended | `a_request_that_was_never_put_to_the_council_is_not_said_to_be_pending` |
| [A restart took a damaged document out of `status`](restart-forgets-a-damaged-base.md) | wrong | mended | `a_restart_does_not_take_a_damaged_document_out_of_the_status` |
| [On a peer with some folders, a restore of all documents does not say that it leaves the rest](restore-all-does-not-name-its-folders.md) | wrong | mended | `commands_say_when_a_peer_lacks_folders_for_what_they_do` |
| [`restore --all` restored the wrong attachments](restore-all-restored-the-wrong-attachments.md) | wrong | mended | `going_back_restores_the_attachments_that_were_listed_here_then` |
| [Bases that came back from a backup doubled lines, with no conflict](restored-base-doubled-lines.md) | wrong | mended | `lines_that_come_again_from_a_backup_of_the_folder_stand_once_or_are_a_conflict` |
| [The council was restored beside four living voters](restored-beside-slow-voters.md) | wrong | mended | `slow_voters_that_wait_for_a_paused_leader_are_not_given_up` |
| [Two restores at once doubled texts, and a large one stopped half-way](restores-at-once-doubled-texts.md) | wrong | mended | `two_runs_at_once_leave_one_copy` |
| [A resumed base could come without its stubs, and a retry then took effect twice](resumed-base-lacked-its-stubs.md) | wrong | mended | `a_resumed_base_brings_the_stubs_that_its_first_try_had_left_for_last` |
| [The rest of a resumed upload is saved as the whole file](resumed-upload-was-taken-for-the-whole-file.md) | wrong | mended | `a_retried_attach_changes_nothing_and_a_bad_request_adds_nothing` |
| [A retried `attach` brings a deleted file back, or is refused though it was saved](retried-attach-added-a-deleted-file.md) | wrong | mended | `a_retried_attach_changes_nothing_and_a_bad_request_adds_nothing` |
| [After a lost disk, the retry of a rename moved another document](retried-rename-moved-another-document.md) | wrong | mended | `the_retry_of_a_rename_moves_no_other_document_after_a_lost_disk` |
| [A retry by name took effect again, in another document](retry-by-name-reached-another-document.md) | wrong | mended | `a_retry_by_name_is_known_after_any_number_of_renames` |
| [A retry that crossed a give-up took effect again, in the new text](retry-crossed-a-give-up.md) | wrong | mended | `a_retry_that_crosses_a_give_up_does_not_take_effect_again` |
| [A retry took effect twice after its receipt was lost or damaged](retry-doubled-after-a-lost-disk.md) | wrong | mended | `a_retry_takes_effect_once_after_an_old_or_empty_disk` |
| [A retry was saved a second time after damage had taken its document's name](retry-doubled-after-a-lost-name.md) | wrong | mended | `a_retry_is_known_after_damage_has_taken_its_documents_name` |
| [A retry was answered `damaged` after its document had been given up](retry-put-off-after-a-give-up.md) | wrong | mended | `a_retry_that_crosses_a_give_up_is_known_to_a_peer_that_has_lost_its_place` |
| [A ship that came back by itself doubled what it had restored or put back](returning-ship-doubled-restored-text.md) | wrong | mended | `a_restored_passage_stands_once_however_much_of_it_has_changed_since` |
| [A leader that is reverted with its memory can fork the ledger unseen](reverted-leader-keeps-its-term.md) | wrong | mended | `a_leader_that_is_reverted_with_its_memory_decides_nothing_else_in_its_term` |
| [`rm` of several names took each for what it meant after the one before had gone](rm-followed-a-name-that-had-moved.md) | wrong | mended | `a_name_that_a_collision_passes_on_misleads_neither_a_retry_nor_rm` |
| [The rows of a rotated log came back into the new file](rotated-log-came-back.md) | wrong | mended | `a_rotated_log_begins_anew` |
| [A rotated log got its old lines back, or stopped crossing](rotated-logs-came-back.md) | wrong | mended | `a_log_has_only_its_new_rows_after_each_kind_of_rotation` |
| [Importing a salvage published documents again that had been deleted or renamed](salvage-brought-back-deleted-documents.md) | wrong | mended | `a_salvage_brings_back_no_document_that_was_deleted_or_renamed` |
| [Importing a salvage brought back what colleagues had deleted](salvage-brought-deleted-text-back.md) | wrong | mended | `a_salvage_brings_in_new_documents_and_no_text_that_others_have_deleted` |
| [`doctor --salvage` garbled refused text](salvage-garbles-refused-text.md) | wrong | mended | `it_salvages_refused_text_as_its_author_last_saw_it` |
| [A salvage on a full stick left a torn file under the document's name](salvage-left-a-torn-file.md) | wrong | mended | `a_salvage_that_runs_out_of_room_leaves_no_torn_file` |
| [A salvage left out renames and deletions that were stranded](salvage-left-out-stranded-renames.md) | wrong | mended | `a_salvage_has_the_names_that_a_retired_peer_gave_at_sea` |
| [A salvage had crossed lines of a trashed document in the wrong order](salvage-reordered-the-trash.md) | wrong | mended | `a_salvage_has_crossed_lines_of_a_trashed_document_in_their_order` |
| [A search answered 404 if any document was renamed meanwhile](search-failed-beside-a-rename.md) | wrong | mended | `a_search_finds_every_document_while_they_are_renamed` |
| [Search left documents and phrases out in silence](search-left-things-out.md) | wrong | mended | `every_match_is_counted` |
| [A second `give-up` brought back text that had been deleted since the first](second-give-up-brought-deleted-text-back.md) | wrong | mended | `a_give_up_that_is_run_again_does_not_bring_back_text_that_was_deleted_since` |
| [A second holder that wrote on through its return scrambled its log](second-holder-scrambled-its-log.md) | wrong | mended | `a_second_holder_that_writes_on_through_its_return_keeps_its_entries_in_order` |
| [Typing that was placed twice forgot which changes it had crossed](second-restart-hid-a-late-conflict.md) | wrong | mended | `typing that crossed a change still says so after a second restart (sent: %s)` |
| [A second `restore --all` made a thief's emptied document twice](second-restore-all-made-a-document-twice.md) | wrong | mended | `going_back_twice_makes_a_thiefs_emptied_document_once` |
| [When their gateway lost its parent in mid-catch-up, shipmates called the old text `fresh`](shipmates-fresh-without-a-parent.md) | wrong | mended | `shipmates_are_not_fresh_when_their_gateway_loses_the_parent_that_owed_it_documents` |
| [Shipmates who typed together at sea raised conflicts, and their seals piled up](shipmates-object-to-each-other.md) | wrong | mended | `shipmates_who_take_turns_at_rewriting_each_others_words_raise_nothing` |
| [An edit was called shown on a peer that lacked its folder](shown-in-a-folder-that-is-not-held.md) | wrong | mended | `a_camp_does_not_say_that_it_shows_an_edit_to_a_folder_that_it_lacks` |
| [A side had its rival's correction in it](side-had-a-rivals-correction.md) | wrong | mended | `a_correction_inside_a_rivals_paste_is_no_part_of_the_other_side` |
| [`restore-council` on a silent site forked a living fleet](silent-site-restored-a-living-council.md) | wrong | mended | `a_silent_site_does_not_restore_a_council_that_it_has_not_asked` |
| [A draft was saved twice, because an id was skipped after `base-too-old`](skipped-id-let-a-draft-be-saved-twice.md) | wrong | mended | `an edit whose base was too old leaves no id unused, under which an older draft would be saved again` |
| [A ticket that was made under a slow clock died when the clock was set right](slow-clock-ended-a-ticket.md) | wrong | mended | `a_ticket_outlives_the_setting_of_a_slow_leaders_clock` |
| [A snapshot that was written back in place after a crash passed for a restart](snapshot-put-back-after-a-crash.md) | wrong | mended | `a_snapshot_that_is_written_back_in_place_after_a_crash_is_a_copy` |
| [Lines that were sorted, copied or moved with other words lost their conflicts](sorted-or-copied-lines-lost-their-conflicts.md) | wrong | mended | `lines_that_one_paste_sorts_keep_their_conflicts` |
| [Space deleted a search hit for everyone](space-deleted-a-search-hit.md) | wrong | mended | `no key replaces a search hit: Space scrolls, until %s begins editing` |
| [Space typed into a document after a key had scrolled a search hit](space-typed-into-a-search-hit.md) | wrong | mended | `Space types nothing after %s has scrolled a search hit` |
| [A volume that turned read-only at a failed sync could show the commit that had failed](stand-in-shows-a-commit-that-failed.md) | wrong | mended | `a_stand_in_shows_no_commit_that_could_be_neither_synced_nor_taken_back` |
| [Status, Link and Fleet made false statements](status-and-fleet-made-false-statements.md) | wrong | mended | `a_base_with_every_voter_knows_that_its_edits_have_left_while_a_ship_is_away` |
| [A stopped `append` saved half a line](stopped-append-saved-half-a-line.md) | wrong | mended | `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` |
| [After an upgrade and a lost disk, a bare retry is doubled in a document that was once given up](stub-from-before-an-upgrade-is-not-found.md) | wrong | mended | `a_stub_from_before_identities_is_found_under_its_documents_successor` |
| [A table broke 1009.8 over two lines](table-broke-its-numbers.md) | wrong | mended | `a table keeps its numbers whole, in %s` |
| [Corrections of text that was typed just before an outage had false sides, or no mark](text-that-was-just-typed-garbled-its-corrections.md) | wrong | mended | `an_author_who_is_cut_off_or_shut_down_at_its_last_key_disputes_no_correction_of_what_had_arrived` |
| [The page makes false statements about parcels, the link and losses](the-page-misstates-parcels-links-and-losses.md) | wrong | mended | `a lost pack is not called acknowledged, a failed mail stays, and Fleet counts a parcel as news` |
| [On a busy machine, the tour's typing jumped to the top, and the whole plan became a conflict](the-tour-once-marked-a-whole-plan.md) | wrong | mended | `its story holds through typing, Restore, double clicks and reloads` |
| [The tour described what had not happened](tour-lost-its-story.md) | wrong | mended | `its story holds through typing, Restore, double clicks and reloads` |
| [Replacing `\s+$` joined the lines of a CRLF document](trimming-joined-lines.md) | wrong | mended | `trimming the spaces at the ends of lines joins none` |
| ["55 psi" and "45 bar" gave "55 bar", unmarked](two-changes-to-one-sentence-merged-unmarked.md) | wrong | mended | `changes_within_one_sentence_are_a_conflict_after_a_short_outage_too` |
| [Two different choices, made apart, raised no conflict](two-different-choices-raised-no-conflict.md) | wrong | mended | `two_settlements_that_type_one_word_alike_and_differ_in_another_are_a_conflict` |
| [Two equal sorts double the last lines of a text, with no conflict](two-equal-sorts-double-the-last-lines.md) | wrong | mended | `lines_that_two_people_both_move_to_the_end_are_marked` |
| [Two first entries of a log ran together](two-first-entries-ran-together.md) | wrong | mended | `web/tests/conflict-sides.test.ts` |
| [Two imports of one phrase interleaved](two-imports-of-a-phrase-interleaved.md) | wrong | mended | `two_imports_of_a_phrase_interleave` |
| [A new log entry began at the cursor of a colleague's empty one](two-log-entries-ran-together.md) | wrong | mended | `a new entry leaves a line for the one above it, if that is still empty` |
| [Two restores of a long text stood twice](two-long-restores-stood-twice.md) | wrong | mended | `the_second_copy_of_a_long_settlement_goes` |
| [Text that two members brought home at once stood twice, with no conflict](two-members-both-brought-text-home.md) | wrong | mended | `text_that_two_members_bring_home_at_once_is_a_conflict_whose_empty_side_leaves_one_copy` |
| [Two replacements in one word, within seconds, went unmarked](two-quick-replacements-in-a-word-go-unmarked.md) | wrong | mended | `two_replacements_in_one_word_are_a_conflict_however_close_in_time` |
| [When two rename one folder while apart, a file can end under the name that its documents have not taken](two-renames-parted-files-from-documents.md) | wrong | mended | `files_end_with_the_documents_of_a_folder_that_two_have_renamed` |
| [Two replace-alls that crossed in contact garbled every number, with no conflict](two-replace-alls-in-contact-went-unmarked.md) | wrong | mended | `two_edits_of_many_patches_that_cross_in_contact_are_marked` |
| [A correction was undone when two removed ships returned to an emptied document](two-ships-return-to-an-emptied-document.md) | wrong | mended | `the_edits_of_two_ships_stand_in_their_places_in_an_emptied_document_whichever_returns_first` |
| [Two stories can blame a peer that did as the manual says](two-stories-blame-a-sound-peer.md) | wrong | mended | `give_up` |
| [Two undos put a number back twice](two-undos-doubled-a-number.md) | wrong | mended | `two people %s the same number, type over it and undo, and it is back once` |
| [The page put typing in the wrong place, if its peer came back without the text beside it](typing-beside-text-that-an-old-disk-lacks.md) | wrong | mended | `typing %s text that an old disk lacks is listed` |
| [Typing within a run of control characters was saved backwards](typing-in-a-box-went-backwards.md) | wrong | mended | `what is typed within a run of zeros is saved in its order` |
| [An entry that was typed during a restart landed under a colleague's heading](typing-landed-under-a-colleagues-heading.md) | wrong | mended | `typing at the end of %j stays above a colleague's later entry, or is listed` |
| [An entry that was begun during a restart went between a colleague's heading and their words](typing-split-a-colleagues-entry.md) | wrong | mended | `typing %j on an empty line does not split a colleague's %j` |
| [An open tab sent its typing to another peer that had taken the address](typing-went-to-another-peer.md) | wrong | mended | `typing is not sent to another peer at the address` |
| [With no receipt, `import` guessed wrongly whether a failed import was saved](unanswered-import-is-guessed-at.md) | wrong | mended | `a_file_that_changed_after_an_unanswered_import_is_left_to_the_peer_that_has_the_receipt` |
| [With no receipt, `import` makes a saved change again over a colleague's work](unanswered-import-is-made-again.md) | wrong | mended | `stopped_imports.py unchanged_file_brings_in_a_rewritten_line` |
| [Undo made "45." of a colleague's "5.5"](undo-ignored-a-typed-correction.md) | wrong | mended | `undo and redo put nothing beside %s` |
| [Undo put a number back beside the one that had replaced it](undo-joined-two-numbers.md) | wrong | mended | `undo and redo put nothing beside %s` |
| [On the page, an undo put a deleted word at the head of another line](undo-put-a-word-into-another-line.md) | wrong | mended | `undo puts a word into no other line if its own was %s` |
| [Undo takes a word out of a colleague's sentence, if their paste kept it](undo-takes-a-word-that-a-paste-kept.md) | wrong | mended | `of a sentence that a colleague has reworded, undo leaves %s` |
| [A folder that the roster did not name still decided alone](unnamed-folder-still-decided-alone.md) | wrong | mended | `a_voter_that_has_run_since_it_got_its_ledger_gives_way_to_its_copy_too` |
| [`unpack` calls sound mails damaged](unpack-calls-sound-mail-damaged.md) | wrong | mended | `a_parcel_is_found_once_however_it_was_sent_and_saved` |
| [Unticking a box doubled a line that had been appended since it was ticked](unticking-a-box-doubled-an-entry.md) | wrong | mended | `to_untick_a_box_doubles_no_later_entry` |
| [Storms with folders fail in ways that are not traced](untraced-failures-with-folders.md) | wrong | mended | `rigs/lab/histories` |
| [With `--encoding utf-16le`, one appended line garbled a whole exported document](utf-16-line-garbled-its-file.md) | wrong | mended | `lines_in_utf_16_garble_none_that_are_in_utf_8` |
| [Versions were listed twice after damage and a failed `open`](versions-are-listed-twice-after-two-faults.md) | wrong | mended | `versions_are_listed_once_though_damage_and_a_failed_open_come_together` |
| [`voters` named another laptop when the operator's roster was old](voters-by-an-old-roster.md) | wrong | mended | `an_operator_with_an_old_roster_names_the_present_bearer_as_a_voter` |
| [A document that was watched but not open was called fresh while a paste was on its way](watched-but-not-open-called-fresh.md) | wrong | mended | `a_document_that_is_watched_but_not_open_is_not_fresh_while_a_paste_is_on_its_way` |
| [The last columns of a wide table were not on the paper](wide-table-cut-off-on-paper.md) | wrong | mended | `a table of a month's days fits on paper` |
| [After damage and two starts, a withdrawn seal was published](withdrawn-seal-came-back-after-damage.md) | wrong | mended | `lines_that_damage_may_have_withdrawn_are_gone_for_the_next_start_too` |
| [Text vanished, and deleted text came back, while another's edit was withdrawn](withdrawn-text-vanishes.md) | wrong | mended | `a_shipmates_edits_stay_in_sight_while_they_are_withdrawn` |
| [After a takeover, the cursor stood in front of the user's own last words](woken-tab-typed-before-its-own-words.md) | wrong | mended | `a woken tab types behind its own words, though another tab's edit of them is on its way` |
| [After a lost disk, a write-off in another document makes a retry take effect twice](write-off-elsewhere-doubles-a-retry.md) | wrong | mended | `a_retry_takes_effect_once_after_a_lost_disk_and_a_write_off_in_another_document` |
| [After a write-off, a peer that had dropped the folder kept its `exact`](write-off-in-a-dropped-folder.md) | wrong | mended | `a_retired_camp_takes_back_its_exact_after_a_write_off_in_a_dropped_folder` |
| [After a lost disk, a write-off gave a report too little text, or a loss that was none](write-off-misreported-after-a-lost-disk.md) | wrong | mended | `rigs/lab/histories/old-disk-passes-a-write-off.txt` |
| [A cut was written off on a word from before a retirement](write-off-on-a-word-from-before-a-retirement.md) | wrong | mended | `a_cut_is_not_given_up_on_the_old_word_of_a_member_that_has_got_it_since` |
| [Reports blamed an old copy on a peer that never had one](write-off-was-blamed-on-an-old-copy.md) | wrong | mended | `an_edit_just_after_a_write_off_is_not_blamed_on_an_old_copy` |
| [A damaged member was not told which of its edits a write-off had taken, and answered their retries with "saved"](written-off-edit-was-not-named.md) | wrong | mended | `a_peer_whose_base_is_damaged_reports_what_a_write_off_takes_from_it` |
| [A clock that was a month ahead dropped an author's wordings for conflicts](wrong-clock-drops-the-sides-of-conflicts.md) | wrong | mended | `an_author_keeps_its_wordings_for_a_month_of_the_fleets_age_whatever_its_clock_says` |
| [One damaged pointer in a table without parity made every start ask for 4 GiB](damaged-pointer-asked-for-four-gib.md) | crash | mended | `no_damaged_pointer_has_redb_ask_for_more_than_the_file_has` |
| [To delete a text with many conflicts took gigabytes](deleting-many-conflicts-takes-gigabytes.md) | crash | mended | `to_delete_replace_or_restore_a_text_costs_the_same_for_each_of_its_conflicts` |
| [The page was blank in a browser that stores nothing](denied-storage-blanked-the-page.md) | crash | mended | `where a browser stores nothing, the page works, and says that its tab must stay open` |
| [The history of a small document killed a small laptop at each start](history-killed-each-start.md) | crash | mended | `a_table_that_is_written_anew_is_recorded_shelved_and_read_a_few_megabytes_at_a_time` |
| [`import` kept every document in memory](imported-documents-stayed-in-memory.md) | crash | mended | `documents_that_are_filled_one_after_another_keep_within_the_budget_and_leave_when_idle` |
| [A colleague's large document killed a small laptop at each start](large-document-killed-each-start.md) | crash | mended | `a_long_text_is_kept_in_slices_and_leads_a_reader_past_a_gap` |
| [One WebSocket message took a gigabyte](one-message-took-a-gigabyte.md) | crash | mended | `a_message_takes_little_more_memory_than_its_size` |
| [With a cut full of holes, a return takes gigabytes](return-takes-gigabytes.md) | crash | mended | `old_copies_share_a_cut_that_is_full_of_holes` |
| [To list, preview or settle a conflict of some megabytes killed a peer of 256 MiB](settling-a-wide-conflict-killed-a-small-peer.md) | crash | mended | `a_wide_conflict_is_settled_in_a_few_times_its_text` |
| [Clients that never read filled the memory, and kept their places for good](stalled-clients-kept-their-queues.md) | crash | mended | `sockets_that_never_read_share_one_bound_and_one_that_reads_stays` |
| [A return to an emptied folder, or a large `bring-back`, killed a peer at each start](texts-that-waited-to-go-back-killed-each-start.md) | crash | mended | `many_texts_that_wait_are_each_written_once_and_open_in_order` |
| [`run` exited if the key and its spare could not be read for a moment](unreadable-key-ended-the-process.md) | crash | mended | `a_start_waits_for_a_key_that_cannot_be_read_and_neither_can_its_spare` |
| [After a full disk, `mirror` took a logger's new file for a trashed document's](a-base-outlasted-its-removed-file.md) | hang | mended | `days_that_once_went_wrong_go_well` |
| [A tablet's second try to sign in was taken for a double tap](a-corrected-sign-in-was-taken-for-a-double-tap.md) | hang | mended | `a quick second tap on Sign in counts if the digits were corrected in between` |
| [A feed spun on a document that was in two queues](a-feed-spun-on-a-document-in-two-queues.md) | hang | mended | `the_ordinary_queue_moves_on_though_its_next_document_is_among_the_wanted_too` |
| [A fleet with no fast site is still behind long after a surge](a-fleet-without-a-hub-lags-after-a-surge.md) | hang | mended | `a_load_that_no_branching_tree_can_carry_makes_chains_for_as_long_as_it_lasts` |
| [Under a flood of edits, their author's memory kept growing](a-flood-fills-its-authors-memory.md) | hang | mended | `a_flood_of_scattered_edits_leaves_one_copy_of_their_deletes` |
| [A dropped folder stays on the disk, for a seal that is never published](a-folder-stays-for-a-pending-seal.md) | hang | mended | `a_damaged_slot_of_seals_keeps_no_folder` |
| [After four people had typed letters all over one document, a list stopped the peer for seconds](a-list-takes-seconds-after-scattered-typing.md) | hang | mended | `a_conflict_of_thousands_of_seals_is_read_in_good_time` |
| [A long turn passed for a sleep, and began every feed again](a-long-turn-began-every-feed-again.md) | hang | mended | `a_peer_that_stands_still_is_sent_nothing_again_and_is_not_fresh_until_it_is_told_so` |
| [One patch over a million lines killed a peer of 256 MiB](a-paste-over-many-lines-killed-a-small-peer.md) | hang | mended | `millions_of_lines_are_compared_in_little_memory` |
| [A renamed folder or a moved document never reaches a camp by parcel](a-renamed-folder-never-comes-by-parcel.md) | hang | mended | `a_renamed_folder_and_a_moved_document_come_with_the_next_pack` |
| [A replace-all in a large paste, soon after it, stopped the peer for 18 s](a-replace-all-in-a-new-paste-stopped-the-peer.md) | hang | mended | `so_does_a_replace_all_in_what_was_just_pasted` |
| [A request for a file does not pass from one camp to another](a-request-for-a-file-stops-between-camps.md) | hang | mended | `a_request_passes_from_a_shipmate_through_the_base_to_another_camp_and_the_file_goes_only_once` |
| [One slow write before a power cut made a sound disk count as a copy](a-slow-write-made-a-disk-a-copy.md) | hang | mended | `a_slow_drive_and_then_a_power_cut_make_no_copy` |
| [A starved hub takes its own delays for slow links, and paces them at 2 kbit/s](a-starved-hub-paces-its-links-at-2-kbit.md) | hang | mended | `a_starved_hub_does_not_take_its_own_delays_for_slow_links` |
| [Each append of a logger that never paused cost more than the last](a-steady-logger-slowed-without-bound.md) | hang | mended | `a_logger_that_never_pauses_keeps_its_seals_short` |
| [A typist who was ahead of a slow peer had conflicts with their own keys](a-typist-had-conflicts-with-their-own-keys.md) | hang | mended | `a_typist_who_is_ahead_of_a_slow_peer_has_no_conflict_with_their_own_keys` |
| [A voter's removal took over half an hour in a fleet that had been slow](a-voters-removal-waited-for-old-lag.md) | hang | mended | `a_fleet_that_was_slow_hands_its_seats_over_at_its_present_pace` |
| [A conflict of some megabytes killed a peer of 256 MiB, also at each start](a-wide-conflict-killed-a-small-peer.md) | hang | mended | `a_wide_conflict_is_reviewed_and_deleted_in_a_few_times_its_text` |
| [Deleting a text with thousands of conflicts stopped its peer for half a minute](a-wipe-of-many-conflicts-froze-a-review.md) | hang | mended | `the_reviews_after_a_wipe_cost_no_more_for_each_conflict_however_many_there_were` |
| [A withdrawal read every document's journal](a-withdrawal-read-every-journal.md) | hang | mended | `a_withdrawal_reads_only_the_journals_that_may_have_a_dead_change` |
| [Each append to a log at sea took longer than the last](appends-at-sea-grow-slower.md) | hang | mended | `the_author_of_a_long_log_is_found_in_good_time_after_each_line` |
| [`bring-back` waited for good if the holder had dropped the folder](bring-back-waited-for-a-dropped-folder.md) | hang | mended | `holders_that_have_dropped_the_folder_fetch_the_document_to_bring_its_edits_back` |
| [A camp that restored the council forked from another camp in reach](camp-forked-from-a-running-camp.md) | hang | mended | `camps_with_unlike_folders_and_checkpoints_exchange_each_folder_over_few_links` |
| [Camps stayed for good beneath a hub that had been revoked](camps-stay-with-a-revoked-hub.md) | hang | mended | `camps_leave_a_hub_that_was_revoked_while_they_were_the_majority_with_it` |
| [`chmod -R` and a later power cut made a sound disk a copy](chmod-and-a-power-cut-made-a-copy.md) | hang | mended | `a_chmod_beside_an_idle_peer_and_then_a_power_cut_make_no_copy` |
| [A claim that lists thousands of rivals can outlast each contact](claim-with-many-rivals-outlasts-each-contact.md) | hang | mended | `a_claim_with_thousands_of_rivals_crosses_in_short_contacts` |
| [A command waited for ever, or called a busy peer an impostor](command-waited-for-ever.md) | hang | mended | `a_port_that_says_nothing_is_given_up` |
| [A document full of control characters froze the tab](control-characters-froze-the-editor.md) | hang | mended | `a document of %s opens, and takes a log entry` |
| [Two copies of a folder took a slow link from each other before either could use it](copies-take-a-link-from-each-other.md) | hang | mended | `two_copies_take_turns_at_a_slow_link` |
| [The council held six seats, and three sites of five decided nothing](council-has-six-seats.md) | hang | mended | `a_council_never_has_six_seats_and_so_outlives_two_sites_as_a_ship_takes_its_seat_back` |
| [Three kinds of damaged document could not be given up](damaged-document-that-no-name-leads-to.md) | hang | mended | `a_damaged_document_in_the_trash_is_given_up_by_the_name_that_status_has` |
| [Small changes to many documents never crossed in short contacts](dates-held-up-their-batch.md) | hang | mended | `small_changes_to_many_documents_do_not_wait_for_all_their_dates` |
| [With a cut full of holes, catching up stops the sender](delta-over-holes-is-quadratic.md) | hang | mended | `a_fingerprint_of_a_version_full_of_holes_is_not_quadratic` |
| [`import` took quadratic time on lines that repeat](diff-of-repeating-lines.md) | hang | mended | `a_million_readings_that_repeat_are_all_found_again` |
| [On an old copy, each key took a pass through the whole document](each-key-on-an-old-copy-read-all-of-it.md) | hang | mended | `the_stretches_near_a_place_are_those_of_the_whole_text_and_cost_little` |
| [A narrowed link stopped a healthy peer for minutes](each-queued-change-read-all-its-stubs.md) | hang | mended | `a_backlog_of_documents_in_turns_on_two_links_seldom_reads_a_slot` |
| [After an erasure, a peer rewrote its seals without end](erasure-rewrote-seals-for-ever.md) | hang | mended | `an_erasure_replaces_a_seal_that_is_too_long_for_one_change_to_delete` |
| [A peer that was retired just as it linked never heard of that](expelled-on-a-new-link-never-heard.md) | hang | mended | `rigs/lab/histories/retired-while-fetching-old-streams.txt` |
| [`join --find-again` ignored the ticket's address for a member that it knew](find-again-ignored-new-addresses.md) | hang | mended | `a_ticket_to_find_the_fleet_again_gives_a_known_member_its_new_address` |
| [A folder is `leaving` for ever once the only base has dropped one](folder-leaves-for-ever.md) | hang | mended | `a_camp_drops_a_folder_though_the_only_voter_has_chosen_few` |
| [A fork went unnamed, and the peers of one side lost each other](fork-not-named.md) | hang | mended | `two_sides_that_have_removed_each_other_both_name_the_fork` |
| [One laptop without room stops a file for all who are beyond it](full-hub-stopped-a-file-for-everyone.md) | hang | mended | `a_hub_with_no_room_passes_a_file_on` |
| [Two voters whose disks were nearly full rested in turn, and never met](full-voters-rested-in-turn.md) | hang | mended | `rigs/lab/tests/simulated/full_disks.rs` |
| [`import` took minutes to drop many lines before a long word](import-was-quadratic-beside-a-long-word.md) | hang | mended | `import_is_quadratic_beside_a_long_word` |
| [If one laptop unpacks and another packs, files or a restored camp stay behind](laptops-that-share-the-post-stall-it.md) | hang | mended | `a_restored_camp_catches_up_though_one_laptop_of_the_base_packs_and_another_unpacks` |
| [A large return, or reading its reports, stops the peer for many seconds](large-return-stops-the-peer.md) | hang | mended | `the_reports_of_many_documents_read_their_bundle_once` |
| [A removed ship changed its parent every half minute, and never got a ledger that came in chunks](ledger-in-chunks-passed-for-idle.md) | hang | mended | `the_first_seeds_pass` |
| [At sea, each line that was written above other text made every later key slower](lines-above-a-footer-grow-slower.md) | hang | mended | `a_line_above_a_footer_or_under_a_heading_costs_the_same_however_many_are_there` |
| [A large paste filled the logs of a nearly full disk, and could never be flushed](logged-paste-could-not-be-flushed.md) | hang | mended | `a_commit_goes_past_the_logs_if_they_would_leave_no_room_to_flush_it` |
| [A lone voter waited for a restoration that it did not need](lone-voter-waited-for-a-needless-restoration.md) | hang | mended | `a_voter_that_was_put_back_unnoticed_is_named_in_the_roster_before_it_is_left_alone` |
| [One long line froze the editor](long-line-froze-the-editor.md) | hang | mended | `a document of %s opens, and takes a log entry` |
| [One edit with many patches on a long line froze every tab that had it open](many-patches-froze-the-editor.md) | hang | mended | `ten thousand changes to one long line of emoji are shown` |
| [A peer that had been mended never offered its copy to a damaged leader](mended-peer-offered-no-remnant.md) | hang | mended | `a_peer_that_a_remnant_has_mended_offers_its_own_to_a_damaged_leader` |
| [After a one-way outage, a parent never sends on a metered link again](metered-link-stays-stalled-one-way.md) | hang | mended | `every_kept_history_passes` |
| [One mishap stopped all of a mirror](mirror-stopped-for-one-mishap.md) | hang | mended | `a_mirror_goes_on_when_its_folder_is_moved_or_its_bases_are_removed` |
| [A mirror waits for good if a file is saved during a ship's return](mirror-waits-after-a-ships-return.md) | hang | mended | `a_save_does_not_wait_for_edits_that_a_peer_lacks_though_it_has_caught_up` |
| [After a start on a full disk, Python never found the peer](never-announced-after-a-full-disk.md) | hang | mended | `a_peer_that_could_not_say_where_it_runs_does_so_once_it_can` |
| [A newcomer took a ledger of over 16 MiB for garbage, and never joined](newcomer-took-a-large-ledger-for-garbage.md) | hang | mended | `a_newcomer_joins_though_the_ledger_is_over_16_mib` |
| [Newcomers were locked out of text that they held](newcomers-were-locked-out.md) | hang | mended | `two_newcomers_that_are_cut_off_together_go_on_with_what_has_come` |
| [With no council in reach, a returned peer can fail to show others' edits](old-copies-miss-their-refresh.md) | hang | mended | `a_large_old_copy_shows_the_last_edit_of_a_burst` |
| [The page sends an old draft again and again if a write-off has taken its first try](old-draft-is-refused-for-ever.md) | hang | mended | `a draft whose next %i ids a write-off has taken is saved under a later one` |
| [One edit within the limits froze the peer for minutes](one-edit-froze-the-peer.md) | hang | mended | `the_patches_of_an_edit_share_one_budget` |
| [One failed `open` hides a sound attachment until a restart](one-failed-open-hid-an-attachment.md) | hang | mended | `a_read_that_fails_once_hides_no_file` |
| [One late edit made a peer stand still, again and again](one-late-edit-stops-a-peer.md) | hang | mended | `a_late_edit_is_reviewed_in_bounded_pieces` |
| [One paste spent the disk's reserve, and a full disk refused what would free it](one-paste-spent-the-reserve.md) | hang | mended | `a_paste_that_would_spend_the_reserve_is_refused_and_small_edits_go_on` |
| [One report read the receipts of hours of large edits into memory](one-report-read-all-large-receipts.md) | hang | mended | `the_report_of_one_key_does_not_read_a_day_of_large_edits` |
| [A laptop that holds only some folders leaves its shipmates' other edits out of parcels](parcels-carry-only-their-packers-folders.md) | hang | mended | `a_laptop_with_fewer_folders_carries_its_shipmates_edits_both_ways` |
| [A voter that had chosen few folders held up a drop or a removal for ever](partial-voter-held-up-a-drop-or-a-removal.md) | hang | mended | `a_camp_drops_a_folder_though_a_named_voter_has_chosen_few` |
| [No patch could be placed in a large, busy document, and `import` tried for ever](patches-to-a-large-busy-document.md) | hang | mended | `a_document_that_is_larger_than_the_budget_takes_patches_to_what_was_just_read` |
| [A link paused for good, while both ends called it alive](pause-that-pings-kept-going.md) | hang | mended | `the_answers_to_pings_do_not_lengthen_a_pause` |
| [The policy removes a member that is catching up, again and again](policy-outruns-a-catch-up.md) | hang | mended | `the_policy_does_not_remove_a_ship_that_is_catching_up_either_way` |
| [A power cut made a sound disk count as a copy](power-cut-made-a-copy.md) | hang | mended | `a_power_cut_that_loses_the_logs_change_times_makes_no_copy` |
| [Putting many documents back took the cube of their number](putting-many-documents-back-is-slow.md) | hang | mended | `to_bring_many_documents_back_costs_the_same_for_each` |
| [Python could not find a peer that had started on a full disk](python-missed-a-peer-that-started-on-a-full-disk.md) | hang | mended | `test_a_peer_that_could_not_announce_itself_is_found_by_its_settings` |
| [Python sent a huge append for ever, and waited a minute for a frozen peer](python-waited-past-its-patience.md) | hang | mended | `far_too_much_is_refused_like_a_little_too_much` |
| [Python's `watch` stalled beside a sound peer](python-watch-stalled-on-a-burst.md) | hang | mended | `test_a_watch_reads_on_while_its_pong_waits_behind_a_burst` |
| [A document could freeze the tab of whoever previewed it](quotes-froze-the-preview.md) | hang | mended | `a text that takes the parser long is previewed all the same, and its boxes tick their own lines` |
| [A laptop that had refused a shipmate's preview took nothing from it for up to an hour, though the base had come](refused-preview-silences-a-shipmate.md) | hang | mended | `a_shipmate_whose_base_does_not_fit_is_asked_again_every_minute` |
| [An older copy did not reach a damaged leader through a peer that was damaged too](remnant-stops-at-a-damaged-peer.md) | hang | mended | `an_older_copy_passes_through_a_peer_that_is_damaged_too` |
| [One voter that kept restarting stopped cleanup](restarting-voter-stops-cleanup.md) | hang | mended | `markers_go_while_one_voter_keeps_restarting` |
| [A quorum that came and went put a restoration off for good](restless-quorum-put-off-a-restoration.md) | hang | mended | `a_quorum_that_comes_and_goes_and_cannot_decide_does_not_put_a_restoration_off_for_good` |
| [A retired laptop keeps its removed shipmates from returning](retired-laptop-locks-its-crew-out.md) | hang | mended | `a_laptop_that_is_retired_in_mid_return_does_not_keep_its_shipmate_out` |
| [A copied peer that asked to remove the voters was never heard, and cleanup waited for it](returned-peer-unheard-through-a-shipmate.md) | hang | mended | `a_copied_peer_that_asks_to_remove_the_only_voter_is_heard_and_takes_its_seat` |
| [Under `mirror`, a rotation stopped the import of a log that does not end in a line feed](rotation-under-a-buffered-logger-stopped-the-import.md) | hang | mended | `so_has_one_whose_logger_stops_in_mid_line` |
| [The same documents filled every contact of a ship that is removed between them](same-documents-fill-every-contact.md) | hang | mended | `a_ship_that_is_removed_between_all_its_contacts_gets_each_of_many_documents_in_turn` |
| [A second replace-all stopped the peer for half a minute](second-replace-all-stops-a-peer.md) | hang | mended | `a_second_replace_all_costs_the_same_for_each_row` |
| [A large conflict that had been settled made later edits take seconds](settled-conflict-slows-later-edits.md) | hang | mended | `a_settled_conflict_does_not_slow_later_edits` |
| [With short contacts, a ship never left a dead parent](ship-never-leaves-a-dead-parent.md) | hang | mended | `a_ship_with_short_contacts_leaves_a_hub_that_died_in_a_transfer` |
| [A ship stays cut off if only its partial laptop can reach the shore](site-cut-off-behind-a-full-laptop.md) | hang | mended | `a_ship_with_most_of_the_fleet_joins_the_shore_by_a_laptop_that_lacks_folders` |
| [A small file that could not be put right ended the start](small-file-ended-a-start-on-a-full-disk.md) | hang | mended | `a_file_that_cannot_be_put_right_is_read_from_its_spare_until_it_can` |
| [The council decided nothing for 37 minutes while its leader was starved of processor time](starved-voter-stalls-a-council-of-two.md) | hang | mended | `voters_that_get_a_turn_only_every_two_minutes_decide_in_the_end` |
| [After a long voyage, `status` stopped a laptop for minutes](status-held-each-stranded-edit-against-each-document.md) | hang | mended | `status_does_not_hold_each_stranded_edit_against_each_document` |
| [After a stopped `export`, later changes to one file could not be imported](stopped-export-left-no-base.md) | hang | mended | `a_file_keeps_the_right_base_wherever_its_export_is_stopped` |
| [A removed peer left each parent before its ledger had come, for good](strained-peer-left-each-parent-before-its-ledger-came.md) | hang | mended | `a_parent_that_owes_a_roster_is_not_left_for_the_plan_of_the_old_one` |
| [A transfer that outlasts its contacts begins again for ever](transfers-begin-again.md) | hang | mended | `contacts_that_are_shorter_than_a_transfer_add_up_whoever_restarts` |
| [Two legal halves make a document that no newcomer can fetch](two-full-halves.md) | hang | mended | `a_base_of_any_length_is_taken` |
| [A member can wait without end if it and the voter are both put back](two-old-disks-wait-beside-a-camp.md) | hang | mended | `a_member_answers_though_it_and_the_only_voter_are_put_back_and_only_a_camp_knows_the_cut` |
| [Two removals waited for each other, since together they left only a camp](two-removals-leave-only-a-camp.md) | hang | mended | `of_two_removals_that_together_leave_only_a_camp_one_goes_first` |
| [An unreadable last sector of the parity stopped a peer for good](unreadable-parity-stopped-a-peer.md) | hang | mended | `a_parity_that_cannot_be_read_is_made_anew_in_whole_pages` |
| [A lone voter that had chosen few folders never linked with a camp, and the council stood still](voter-with-few-folders-links-with-no-camp.md) | hang | mended | `a_lone_voter_that_has_chosen_few_folders_links_with_a_camp` |
| [A write-off waited for good for a laptop that had nothing to pass on](write-off-waited-for-a-document-that-nobody-had.md) | hang | mended | `rigs/lab/histories/lost-cut-while-shipmates-join-a-folder.txt` |
| [A backup that is copied over an idle peer's folder lets removed people in again](a-backup-copied-over-an-idle-peer-lets-the-removed-in.md) | security | mended | `a_loss_of_rights_outlasts_a_backup_that_is_copied_over_an_idle_peer` |
| [A removed person's download went on](a-removed-persons-download-went-on.md) | security | mended | `a_download_ends_when_its_reader_is_removed` |
| [Restoring a peer's folder let removed people in again](a-restored-folder-lets-removed-people-in.md) | security | mended | `a_removal_outlasts_a_folder_that_is_put_back` |
| ["Add a person" with a known name made a reader a writer](adding-a-known-name-made-a-reader-a-writer.md) | security | mended | `adding a name that is there already changes nobody's rights` |
| [After a theft, the advice could leave the fleet to the thief](advice-after-a-theft-misleads.md) | security | mended | `no_advice_leaves_the_fleet_to_a_thief` |
| [Every user could read the base of a private file](base-of-a-private-file.md) | security | mended | `a_base_is_as_private_as_its_file` |
| [`bring-home` brought a revoked key's attachments](bring-home-brought-a-thiefs-files.md) | security | mended | `a_revoked_keys_attachments_do_not_come_home` |
| [Damage could leave an order obeyed, and its secret in the files](damage-undid-half-an-erasure.md) | security | mended | `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must` |
| [Strangers that had left were probed for most of an hour, and that stopped the edits of a site](departed-strangers-are-probed.md) | security | mended | `strangers_that_have_left_are_sent_next_to_nothing_and_lose_their_links` |
| [A file that is deleted for good stays on a peer that has dropped its folder](emptied-attachment-stayed-on-a-camp.md) | security | mended | `an_emptied_file_leaves_a_camp_that_has_dropped_its_folder` |
| [Emptying the trash does not erase a document's history on a peer that has dropped its folder](emptied-trash-stays-in-a-dropped-folder.md) | security | mended | `a_dropped_folder_leaves_no_history_for_an_emptied_trash_to_miss` |
| [An erased secret stayed in a notice of a new order, and in the table of a returning ship](erased-secret-stayed-in-notices-and-spare-texts.md) | security | mended | `a_third_peer_says_so_when_an_exact_edit_changes_sides_with_a_concurrent_one` |
| [An erased secret stayed in freed pages, conflicts, reports and kept wordings](erased-secret-stayed-in-the-store.md) | security | mended | `an_erased_secret_leaves_the_freed_pages_and_its_authors_wordings` |
| [An erasure was not carried out on a document that was not there yet, or no longer](erasure-missed-an-absent-document.md) | security | mended | `an_erasure_is_carried_out_on_a_folder_that_is_added_after_it_at_sea` |
| [A revoked or retired key came back as an operator, through a ship that had not heard](expelled-key-takes-over.md) | security | mended | `an_expelled_key_never_returns_whoever_relays_its_ledger` |
| [An expired ticket worked again when a clock was put back, and wrote an entry at each knock](expired-ticket-lives-on.md) | security | mended | `a_ticket_expires_by_either_clock_and_stays_dead` |
| [A forged ledger with a date in the future could mute every operator for good](forged-ledger-dated-ahead.md) | security | mended | `no_forged_ledger_dates_anything_ahead` |
| [A forged ledger with a date in the past could frame an honest peer, undo a revocation, or destroy a ledger](forged-ledger-dated-back.md) | security | mended | `crates/protocol/src/ledger/tests/forgeries.rs` |
| [A forged ledger at the last index left no room to restore the council, so the liar could never be revoked](forged-ledger-leaves-no-room-to-restore.md) | security | mended | `however_far_a_forged_ledger_jumps_an_operator_can_restore_the_council` |
| [Forged ledgers could revive a dead ticket or a withdrawn order, hide a thief's name, or make `revoke` say "done"](forged-ledger-revives-a-signature.md) | security | mended | `crates/protocol/src/ledger/tests/forgeries.rs` |
| [One member with a changed program could revoke the founder, or put a motion in an operator's name](forged-motion-or-ledger-changes-the-roster.md) | security | mended | `no_forged_ledger_admits_or_appoints_anyone` |
| [What a revoked key had planted in a ship's ledger outlasted the news, and kept the ship from acting on it](forged-state-outlasts-the-news.md) | security | mended | `nothing_that_a_revoked_key_dates_ahead_outlasts_the_news_or_goes_home_with_a_ship` |
| [Idle connections locked the owner out under a low limit on open files](idle-connections-under-a-low-limit.md) | security | mended | `idle_strangers_do_not_lock_the_owner_out_under_a_low_limit_on_open_files` |
| [`import` published a peer's key and token](import-published-a-peers-key.md) | security | mended | `an_import_leaves_out_a_peers_own_folder` |
| [Anyone could sign for a key of small order](keys-of-small-order.md) | security | mended | `nobody_can_sign_for_a_key_of_small_order` |
| [Any link could sign the browser out](link-signed-the-browser-out.md) | security | mended | `a link with a bad token signs nobody out` |
| [The logs and the rules of the link stayed readable by every user](logs-stayed-readable.md) | security | mended | `a_start_makes_the_logs_and_the_links_rules_private_again` |
| [A member that forged reverts could stop the council, and so its own revocation](member-forges-a-revert.md) | security | mended | `a_member_with_no_seat_that_forges_reverts_costs_no_text_and_can_be_revoked` |
| [Revoke on the page could hit a member of the thief's choice](page-revoked-by-name.md) | security | mended | `the page names a member by its key, which no renaming changes` |
| [After a folder had been copied, other users could read the password of a proxy](proxy-password-after-a-copy.md) | security | mended | `a_start_makes_the_settings_private_again_for_the_sake_of_a_proxy_s_password` |
| [Reports quoted an emptied document, and an erased one in a dropped folder](reports-quoted-what-had-gone.md) | security | mended | `no_report_quotes_an_emptied_document` |
| [After a restore from a stick, every user could read the attachments](restored-attachments-were-readable-by-all.md) | security | mended | `a_start_makes_the_attachments_private_again` |
| [An operator whose roster was old revoked the wrong laptop, and was told of success](revocation-by-an-old-roster.md) | security | mended | `an_operator_with_an_old_roster_is_not_told_that_the_wrong_laptop_is_revoked` |
| [An accepted revocation was dropped in silence when its request ended](revocation-ended-with-its-request.md) | security | mended | `an_accepted_revocation_outlasts_its_request_and_a_restart` |
| [A start under `sudo` took the folder if `key` was lost, and left a token readable](root-kept-a-key-that-it-put-back.md) | security | mended | `a_lost_key_is_put_back_as_its_owners_whoever_starts_the_peer` |
| [A shipmate's changes were not held to the size of one batch](shipmates-changes-have-no-bound.md) | security | mended | `the_changes_of_an_old_copy_take_no_more_memory_than_one_batch` |
| [A stranger that never acknowledged made a peer keep every packet that it was sent](stranger-fills-the-memory.md) | security | mended | `a_stranger_that_keeps_talking_and_acknowledges_nothing_is_forgotten` |
| [The reason for a retirement could command the terminal of whoever read it](text-commands-the-terminal.md) | security | mended | `nobody_s_text_commands_the_terminal` |
| [A thief escaped `revoke` by changing the name or the site of the laptop, or turned it on another](thief-escapes-by-renaming.md) | security | mended | `a_thief_who_renames_the_laptop_escapes_no_revocation_and_turns_none_on_another` |
| [A thief's order to erase history took the means of undoing its wipe](thiefs-erasure-took-the-means-of-undoing.md) | security | mended | `a_thiefs_wipe_is_undone_though_it_has_erased_the_history_and_emptied_the_trash` |
| [The secret of a ticket lay on the disk of every voter](ticket-in-a-voters-log.md) | security | mended | `no_entry_holds_the_secret_of_a_ticket` |
| [The documented way to change the token left the old one valid](token-could-not-be-changed.md) | security | mended | `a_restart_ends_a_token_that_was_deleted_or_replaced` |
| [A click away from a document was undone if it was renamed or deleted at that moment](a-click-away-from-a-document-was-undone.md) | promise | mended | `a click that leaves a document is not undone by the news that it is in the trash` |
| [A rename at sea ended a folder's protection, with no warning](a-crossed-rename-ends-a-protection.md) | promise | mended | `a_protection_follows_a_rename_that_has_crossed_it_and_no_earlier_one` |
| [A day's stubs would have filled every peer's memory](a-days-stubs-filled-the-memory.md) | promise | mended | `memory_does_not_grow_with_the_stubs_of_others_and_none_is_missed` |
| [A file that had crossed by parcel under 0.10 was still "only on this peer" after the upgrade](a-file-that-crossed-before-an-upgrade-stayed-unsent.md) | promise | mended | `a_file_that_has_crossed_unacknowledged_is_asked_about` |
| [A killed export can leave a hidden draft with the old text](a-killed-export-can-leave-a-hidden-draft.md) | promise | mended | `a_kill_leaves_no_draft_once_the_file_has_its_new_text` |
| [On the page, a paste with many changes brought back what a colleague had deleted](a-large-paste-on-the-page-undid-a-delete.md) | promise | mended | `so does one that changes thousands of lines` |
| [After a restored disk, a running logger was never imported again](a-logger-was-not-imported-after-a-restored-disk.md) | promise | mended | `a_logger_is_still_imported_after_its_peer_has_lost_some_of_its_lines` |
| [A name that differs only in case moved a protected folder's files, or broke an exported link](a-name-in-another-case-moved-exported-files.md) | promise | mended | `a_name_that_differs_in_case_moves_no_protected_folder_and_is_told_of` |
| [A pack leaves out the file that a shipmate has asked for](a-pack-leaves-out-a-shipmates-fetch.md) | promise | mended | `a_request_passes_from_a_shipmate_through_the_base_to_another_camp_and_the_file_goes_only_once` |
| [A pack leaves out a folder's edits, and says that there is no new text](a-pack-leaves-out-edits-and-says-nothing-is-new.md) | promise | mended | `a_pack_serves_a_laptop_with_every_folder_that_slept_while_its_shipmate_packed` |
| [A progressive JPEG's preview takes three times the memory that is allowed](a-progressive-jpeg-passes-the-memory-limit.md) | promise | mended | `the_coefficients_of_a_progressive_photograph_count_as_its_memory` |
| [A site stopped being metered when the laptop that said so was removed](a-removal-unmetered-a-site.md) | promise | mended | `a_site_stays_metered_while_the_laptop_that_said_so_is_only_removed` |
| [Replacing a laptop could drop the named voters, or a camp's budget](a-replacement-forgets-voters-and-budgets.md) | promise | mended | `the_named_voters_outlast_a_restoration_and_an_heir_takes_the_dead_ones_seat` |
| [After an outage, a fleet refused valid edits at its ordinary load](a-return-was-taken-for-an-overload.md) | promise | mended | `make real-overload` |
| [A removed ship that returned just after an emptying kept the file for good](a-returned-ship-kept-an-emptied-file.md) | promise | mended | `replacing.py a_returned_crew_keeps_an_emptied_file` |
| [`doctor --salvage` does not name every unsent attachment](a-salvage-passes-over-unsent-files.md) | promise | mended | `a_salvage_has_every_kind_of_unsent_attachment_even_without_the_data` |
| [When the last copy of a dead shipmate's file was ruined, no peer reported a loss](a-shipmates-ruined-file-was-no-loss.md) | promise | mended | `the_ruined_last_copy_of_a_shipmates_file_is_named` |
| [After a removal, a side of a conflict over one word can be partial](a-side-of-a-one-word-conflict-can-be-partial.md) | promise | mended | `a_side_of_one_word_is_whole_though_its_author_answered_before_it_had_all_of_the_rivals_keys` |
| [A rule for the link did not count for the whole site](a-sites-rule-did-not-count.md) | promise | mended | `a_guest_reads_at_a_paused_site_and_costs_it_nothing` |
| [A test listed an old disk's trash before it had caught up](a-test-listed-an-old-disks-trash-too-soon.md) | promise | mended | `going_back_on_a_backup_guesses_at_no_attachment` |
| [The check from outside sent away a member that had just been removed](absentee-was-no-member.md) | promise | mended | `rigs/promises/src/faults/absence.rs` |
| [Markers that every member had acknowledged stayed until an absent ship was back](acknowledged-markers-waited-for-a-ship.md) | promise | mended | `a_checkpoint_that_one_voter_made_alone_becomes_stable_after_others_are_seated` |
| [Status asks for contact with a peer that is in reach, and lacks folders](advice-to-reach-a-partial-peer.md) | promise | mended | `a_returning_peer_that_reaches_only_a_camp_asks_for_a_peer_with_every_folder` |
| [An answer for a camp was recorded twice, and put off its removal](an-answer-for-a-camp-recorded-twice.md) | promise | mended | `a_camp_that_answers_by_parcel_may_be_silent_four_times_as_long` |
| [On a metered link, a read within five seconds of a packet does not fetch what is held back](an-early-read-fetches-nothing.md) | promise | mended | `a_read_just_after_a_packet_fetches_what_is_held_back` |
| [A file that is deleted for good goes on filling parcels](an-emptied-file-is-still-packed.md) | promise | mended | `a_file_that_is_no_longer_asked_for_leaves_the_packs_and_no_mail_passes_8_mib` |
| [`append` dropped its input in silence when it was stopped](append-dropped-its-input.md) | promise | mended | `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` |
| [A write-off took a folder that was arriving for a damaged one](arriving-folder-passed-for-damage.md) | promise | mended | `a_write_off_in_a_folder_that_is_arriving_again_is_reported_as_in_a_dropped_one` |
| [Three assumptions about Windows and macOS were wrong](assumptions-about-windows-and-macos.md) | promise | mended | see its file |
| [A peer that was cut off worked harder than one that heard the whole fleet](awaited-edits-cost-every-turn.md) | promise | mended | `only_the_documents_that_have_grown_are_looked_at` |
| [A peer that was cut off worked harder and harder](awaited-edits-cost-more-in-an-outage.md) | promise | mended | `only_the_edits_that_may_have_come_are_looked_for` |
| [`bring-home` was refused on the only voter while all others were away](bring-home-refused-a-lone-voter.md) | promise | mended | `the_only_voter_brings_a_folder_home_while_all_others_are_away` |
| [A camp is not told that its rename has lost](camp-is-not-told-of-a-lost-rename.md) | promise | mended | `a_camp_is_told_that_its_rename_has_lost_to_a_move_out_of_its_folders` |
| [Two partial laptops that have moved to one camp do not link](camps-that-moved-together-do-not-link.md) | promise | mended | `every_kept_history_passes` |
| [The checker forbade a true `unchecked`](checker-forbade-a-true-unchecked.md) | promise | mended | see its file |
| [The checker said that a ship held an insert without its anchor](checker-misread-a-preview-at-the-end.md) | promise | mended | `a_ship_that_ends_on_a_preview_is_late_and_its_text_is_right` |
| [An edit was `unchecked` though cleanup had waited for its author to look](checker-refutes-a-true-unchecked.md) | promise | mended | `a_shipmates_delete_is_a_rival_if_a_cut_has_it_and_lacks_the_edit` |
| [The simulator's checker saw text vanish that had stayed](checker-sees-renamed-text-vanish.md) | promise | mended | `no_text_leaves_a_peer_that_withdraws_a_run_of_edits_of_which_some_are_renumbered` |
| [The checker wanted a report of given-up text from a disk that never had it](checker-took-a-later-backup-for-a-reading.md) | promise | mended | `a_backup_from_after_a_give_up_owes_no_report_for_the_disk_that_it_replaces` |
| [A `chown -R` between `init` and the first start stopped the council](chown-after-init-made-a-copy.md) | promise | mended | `a_new_fleet_is_not_taken_for_a_copy_after_a_change_of_permissions` |
| [Without times of birth, `chown -R` made a lone voter take its data for a copy](chown-without-birth-times.md) | promise | mended | `a_handle_outlasts_a_rename_and_differs_for_a_file_that_is_made_in_its_place` |
| [Claims that never competed lock a shipmate out for hours](claims-in-batches-lock-a-mate-out.md) | promise | mended | `claims_on_different_ids_do_not_lengthen_a_lock_out` |
| [The TypeScript client needed a third module, whose name changed with each build](client-had-a-third-module.md) | promise | mended | `an import map needs only the package's two modules` |
| [In one storm, neither a peer nor its clone said that it had one](clone-goes-unnoticed-in-a-storm.md) | promise | mended | `a_copy_of_the_only_peer_that_is_not_metered_is_noticed` |
| [A document that had been given up stayed damaged for good](closed-document-stayed-damaged.md) | promise | mended | `a_document_that_was_given_up_needs_no_neighbour_after_damage` |
| [With no checkpoints, a peer read each long journal every two minutes](compactions-in-vain.md) | promise | mended | `a_long_journal_that_no_checkpoint_covers_is_not_read_again_and_again` |
| [On a phone, the conflict panel hid the text](conflict-panel-hid-the-text.md) | promise | mended | `on a small phone, the conflicts leave room for a linked passage, and for the text under Find` |
| [A failed save of the contacts was not tried again](contacts-were-not-saved-again.md) | promise | mended | `contacts_that_could_not_be_saved_are_saved_later` |
| [Under heavy typing, a council of five copies was not restored](council-of-copies-is-not-restored-under-load.md) | promise | mended | `an_order_to_restore_goes_on_from_the_last_one_only_if_it_follows_at_once` |
| [A peer whose folders are still arriving can restore the council, and then hides what it lacks](council-restored-while-folders-arrive.md) | promise | mended | see its file |
| [A removed laptop refused every base from a shipmate that had not said how far it had purged](crew-in-a-chain-disagrees-on-stable.md) | promise | mended | `what_one_removed_laptop_has_from_the_shore_passes_along_a_chain` |
| [A removed crew stopped syncing when its laptops reached each other only in a chain](crew-in-a-chain.md) | promise | mended | `a_removed_crew_syncs_along_any_chain` |
| [A crew stopped syncing when only some of it was admitted again](crew-of-which-one-is-back.md) | promise | mended | `a_crew_of_which_one_is_back_goes_on_syncing` |
| [A crew wrote apart after one of it was removed again](crew-writes-apart.md) | promise | mended | `a_crew_goes_on_syncing_after_one_of_it_is_removed_again` |
| [Silent connections held up a new client of a busy peer](crowd-holds-up-a-busy-peer.md) | promise | mended | `the_owner_does_not_wait_a_turn_for_each_stranger_in_the_queue` |
| [Ctrl Z did not undo a settlement in the preview](ctrl-z-did-nothing-in-the-preview.md) | promise | mended | `Ctrl Z undoes a settlement in the preview` |
| [Near its budget, a site ends the day's contact with work left](daily-contact-ends-early.md) | promise | mended | `a_days_contact_lasts_until_a_removed_site_has_handed_in_its_edits` |
| [After damage, edits that an old write-off had kept were reported as if it had just happened](damage-reported-an-old-write-off-again.md) | promise | mended | `every_kept_history_passes` |
| [One damaged sector made a lone voter take its data for a copy](damaged-birthmark.md) | promise | mended | `neither_chores_nor_damage_make_a_copy` |
| [One damaged document in the trash stopped all emptying](damaged-document-blocked-the-emptying.md) | promise | mended | `a_damaged_document_in_the_trash_does_not_stop_the_rest_from_being_emptied` |
| [A member's deleted edit followed a moved passage, with no report](deleted-follower-is-quiet.md) | promise | mended | `so_is_it_though_it_has_deleted_that_again` |
| [A crew's edits wait while the shore keeps deleting the text beside them](deletes-ashore-put-off-a-return.md) | promise | mended | `a_crews_return_does_not_wait_while_the_shore_deletes_what_it_has_typed_beside` |
| [The demo now and then did not start, because a port was taken](demo-loses-its-port.md) | promise | mended | `no_port_is_one_that_another_program_could_be_handed` |
| [Laptops on different dates made the daily contact every quarter of an hour](different-dates-defeated-the-daily-contact.md) | promise | mended | `laptops_on_different_dates_share_one_contact_a_day` |
| [After two plain power cuts, `doctor` called the history damaged](doctor-called-a-torn-history-damaged.md) | promise | mended | `a_torn_write_is_no_damage_once_more_has_been_written_but_any_flipped_bit_is` |
| [After a plain power cut, `doctor` can say that the disk may be wearing out](doctor-calls-a-torn-page-damage.md) | promise | mended | `a_page_that_a_power_cut_has_torn_in_one_file_is_no_damage` |
| [After a kill between the renames of a new table, `doctor` reported damage](doctor-took-a-renewal-for-damage.md) | promise | mended | `a_stop_between_the_renames_of_a_new_table_is_no_damage` |
| [`import` took documents for a peer's own files](documents-taken-for-a-peers-folder.md) | promise | mended | `documents_with_the_names_of_a_peers_files_are_imported` |
| [A folder could not be dropped while one voter of three was away](drop-waits-for-an-absent-voter.md) | promise | mended | `a_camp_drops_a_folder_while_one_of_two_voters_that_have_chosen_all_is_away` |
| [A folder that is dropped as it arrives is fetched in full](dropped-folder-is-fetched-in-full.md) | promise | mended | `a_folder_that_is_dropped_as_it_arrives_is_fetched_no_further` |
| [Each new attachment takes longer for every one that exists](each-new-attachment-cost-more.md) | promise | mended | `a_new_file_has_no_other_looked_at_again` |
| [After a steep failover during an import, an edit could take over a minute](edit-is-slow-after-a-steep-failover.md) | promise | mended | `an_edit_passes_what_had_set_out_whenever_a_steep_failover_comes` |
| [Settings that were edited while the peer ran had no spare](edited-settings-had-no-spare.md) | promise | mended | `settings_that_were_edited_while_the_peer_ran_come_back_from_their_spare` |
| [A returning laptop's edits in a folder that it has dropped do not come home by themselves](edits-in-a-dropped-folder-stay-aboard.md) | promise | mended | `edits_come_back_from_a_dropped_folder_and_without_the_thiefs_deletes_in_them` |
| [An emptied `data` that was a link was never filled again](emptied-data-behind-a-link.md) | promise | mended | `an_emptied_data_folder_behind_a_link_is_filled_again` |
| [Settings that were left empty stopped the peer, and overwrote their spare](emptied-settings-replaced-their-spare.md) | promise | mended | `a_file_that_is_left_empty_is_put_back_and_a_mistake_does_not_replace_its_spare` |
| [A document that two operators emptied was kept for ever, out of sight](emptied-twice-was-kept-for-ever.md) | promise | mended | `a_document_that_two_operators_empty_apart_loses_its_text_whoever_had_more_of_it` |
| [A peer that asked for a document that nobody had was left with an empty one](empty-base-made-a-document.md) | promise | mended | `rigs/lab/histories/seals-that-never-were.txt` |
| [An empty disk at a silent site said that no member was in reach](empty-disk-at-a-silent-site.md) | promise | mended | `an_empty_disk_at_a_silent_site_says_why_it_finds_nobody_until_its_shipmate_is_on` |
| [An edit that changed nothing was reported as `unchecked`](empty-edit-was-unchecked.md) | promise | mended | `an_empty_edit_that_a_shipmate_delivers_is_already_gone_though_damage_has_taken_it_from_its_author` |
| [Rarely, entries of a log were still marked as a conflict](entries-can-still-conflict.md) | promise | mended | `entries_do_not_conflict_though_one_is_resumed_or_sealed_by_a_shipmate` |
| [A journal's entry referred back into a flush that damage had taken](entry-leaned-on-a-lost-flush.md) | promise | mended | `an_edit_that_came_after_the_store_lost_its_head_is_carried_without_its_author` |
| [Each start of a writing peer stays in everyone's memory, and in every cut](every-start-stays-in-memory.md) | promise | mended | `a_fleet_that_is_founded_old_weighs_what_one_does_that_has_aged` |
| [A full disk that went read-only was still called full](failed-disk-was-still-called-full.md) | promise | mended | `a_full_disk_that_then_fails_is_no_longer_called_full` |
| [After a first export had failed, a file of that name was refused for good](failed-first-export-blocked-a-file.md) | promise | mended | `no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch` |
| [A leader that was run with `--clock-scale` removed a member long before the policy's time](fast-leader-removes-members-early.md) | promise | mended | `a_leader_with_fast_timers_goes_by_real_time_unless_the_fleet_began_with_them` |
| [`join --find-again` failed if `contacts.json` was missing](find-again-needed-contacts.md) | promise | mended | `a_member_with_no_contacts_is_given_some_of_its_own_fleet` |
| [A peer's first attachments raced to make their folder](first-attachments-raced-for-their-folder.md) | promise | mended | `first_files_that_come_at_once_are_all_stored` |
| [`export` and `mirror` failed where a folder cannot be synced](folder-that-cannot-be-synced.md) | promise | mended | `a_folder_that_cannot_be_synced_is_no_failure_but_a_failing_disk_is` |
| [A member's edit follows a moved one, and is not reported](follower-of-a-moved-edit-is-quiet.md) | promise | mended | `so_is_it_of_what_it_typed_on_from_there` |
| [A member's edit followed another peer's moved passage, with no report](follower-of-anothers-moved-passage-is-quiet.md) | promise | mended | `so_is_it_if_it_typed_inside_anothers_passage_that_has_moved` |
| [The advice for a fork could leave a fleet with no operator](fork-advice-left-no-operator.md) | promise | mended | `the_advice_for_a_fork_keeps_an_operator` |
| [Nobody named a fork if the restored founder had forgotten a member with a longer ledger](fork-with-a-longer-stranger-not-named.md) | promise | mended | `a_member_with_the_longer_ledger_names_the_fork_when_a_founder_that_has_forgotten_it_goes_on_alone` |
| [An entry in `[addresses]` under a former name hid the peer's new local address](former-name-hid-a-new-address.md) | promise | mended | `an_entry_under_a_former_name_does_not_hide_a_new_local_address` |
| [The fuzzer fails a wait for a document that is damaged on every disk, without following its advice](fuzzer-follows-half-the-advice.md) | promise | mended | `the_operator_follows_the_advice_to_give_up_a_document_that_is_damaged_on_every_disk` |
| [The fuzzer's operator restored the council on a copy that was away, and forked the fleet](fuzzer-restores-an-absent-copy.md) | promise | mended | `the_operator_brings_a_copy_back_before_restoring_the_council_on_it` |
| [The fuzzer refuted a follower's `moved` by the provisional `exact` of a peer that was away](fuzzer-trusts-an-absent-exact.md) | promise | mended | see its file |
| [`give-up` emptied a document of over 8 MiB, and then could not put its text back](give-up-of-a-large-document.md) | promise | mended | `a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read` |
| [A give-up on a nearly full disk emptied the document, and could not put its text back](give-up-on-a-nearly-full-disk.md) | promise | mended | `a_document_is_not_given_up_on_a_disk_that_has_no_room_to_put_its_text_back` |
| [A give-up made a sound peer doubt its receipts](give-up-passed-for-an-old-disk.md) | promise | mended | `a_give_up_of_carried_seals_is_no_sign_of_an_old_disk` |
| [A member in good standing was re-anchored because 48 hours ran out](good-standing-reanchored.md) | promise | mended | `a_member_in_good_standing_is_not_reanchored_however_long_it_is_away` |
| [A guest got no more edits once its ship had heard of its removal](guest-of-a-removed-crew-was-cut-off.md) | promise | mended | `the_guest_of_a_removed_crew_goes_on_reading` |
| [The page said that an edit on one disk would survive anything](held-by-everyone-on-one-disk.md) | promise | mended | `an edit that only one laptop has is not said to be held by everyone` |
| [History filled the disk, held up saves, or lost more than a fault had hit](history-files-after-a-failure.md) | promise | mended | `history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must` |
| [Importing a folder with an export inside copied every document under a new name](import-copied-an-inner-export.md) | promise | mended | `an_export_inside_an_imported_folder_is_left_out` |
| [`import` doubled a row of readings in which two people had changed different words](import-doubles-a-row-that-both-changed.md) | promise | mended | `two_wordings_of_a_line_both_stay_whole_as_a_conflict` |
| [`import` gave up on nearly every file if its peer restarted](import-gave-up-at-a-restart.md) | promise | mended | see its file |
| [`import` does not mark one line that both sides have added in different places](import-keeps-both-copies-of-one-line.md) | promise | mended | `one_line_that_both_add_in_different_places_is_a_conflict` |
| [An `init` or `join` that was cut short could neither be run again nor its peer started](interrupted-init-could-not-be-repeated.md) | promise | mended | `a_peer_that_was_left_unfinished_cannot_run_and_can_be_made_again` |
| [`invite` made no ticket if it was asked for as the link dropped](invitation-waited-as-the-link-dropped.md) | promise | mended | `an_invitation_that_is_asked_for_as_the_link_drops_still_makes_a_ticket` |
| [A folder that could not be joined waited with no reason](joining-a-folder-gave-no-reason.md) | promise | mended | `a_camp_says_whom_to_ask_about_a_document_that_does_not_arrive` |
| [The judge missed the anchor of a moved edit, beyond six deleted characters](judge-missed-a-distant-anchor.md) | promise | mended | `the_anchor_of_a_moved_insert_may_be_beyond_the_recorded_characters_if_those_are_deleted` |
| [A small volume that others' large pastes have filled does not recover](large-pastes-fill-the-disk-again.md) | promise | mended | `large_pastes_fill_the_disk` |
| [Status did not name a last copy whose author was at another site](last-copy-at-another-site-was-not-named.md) | promise | mended | `a_carrier_that_has_moved_names_its_author_until_the_edits_have_left` |
| [Status did not name a last copy if a lost ship's own voters had cut it](last-copy-of-a-cut-was-not-named.md) | promise | mended | `a_carrier_names_its_author_if_only_the_authors_ship_is_known_to_have_the_cut` |
| [Status did not say that a disk had the last copy of a shipmate's edits](last-copy-of-a-shipmates-edits-was-not-named.md) | promise | mended | `the_last_copy_of_a_shipmates_edits_is_named_until_they_have_left` |
| [The answer to a second handshake was counted for no link](late-handshake-counted-for-no-link.md) | promise | mended | `the_answer_to_a_handshake_that_was_given_up_counts_for_its_link` |
| [The manual gave an edit that changes nothing the wrong length](length-of-an-empty-edit.md) | promise | mended | `an_edit_that_changes_nothing_uses_one_id` |
| [An old disk had no list, search or export while one document could not be sent to it](list-waited-for-a-document-that-nobody-could-send.md) | promise | mended | `an_old_disk_lists_and_exports_the_rest_if_its_neighbour_cannot_send_one_document` |
| [The checker read an old disk while that was still holding back its answers](listed-document-cannot-be-read.md) | promise | mended | `copies_hold_back_their_lists_with_their_reads_and_are_judged_once_they_answer` |
| [A peer that a shipmate's claim locks out does not say why it waits](lock-out-gives-no-reason.md) | promise | mended | `a_peer_that_a_shipmates_claim_locks_out_says_so` |
| [Along a long chain of slow links, cleanup stopped](long-chain-stops-cleanup.md) | promise | mended | `voters_along_a_long_chain_of_slow_links_elect_a_leader_and_keep_it` |
| [A long cut crosses again from each new parent](long-cut-crosses-again-from-a-new-parent.md) | promise | mended | `a_long_cut_does_not_cross_again_from_a_new_parent` |
| [A name of 70,000 bytes raised `JSONDecodeError` in the Python client](long-name-broke-the-python-client.md) | promise | mended | `test_a_name_that_no_url_can_hold_is_a_bad_name` |
| [A new volume's `lost+found` passed for damage](lost-and-found-passed-for-damage.md) | promise | mended | `a_volume_with_only_its_lost_and_found_is_empty` |
| [A lost commit took an `exact` report for good](lost-commit-took-an-exact-report.md) | promise | mended | `a_report_that_a_lost_commit_takes_is_made_again_though_its_last_look_is_left` |
| [An edit that damage took, and a shipmate brought back, is `unchecked`](lost-edit-that-returns-is-unchecked.md) | promise | mended | `an_edit_that_damage_took_and_a_shipmate_brought_back_is_judged_again` |
| [After a give-up, markers stayed in other documents of an idle fleet, and status did not say why](markers-outlast-a-give-up.md) | promise | mended | `markers_go_when_a_give_up_takes_back_the_only_uncut_edit` |
| [With no council, status said that a member in contact held up cleanup](member-in-contact-named-without-a-council.md) | promise | mended | `a_member_that_is_back_is_not_named_for_want_of_a_council` |
| [A member that could dial a cut-off station never tried](member-that-could-dial-never-does.md) | promise | mended | `any_member_finds_a_station_that_only_it_can_dial` |
| [Two crews in reach of each other took four minutes to link](metered-crews-are-slow-to-find-each-other.md) | promise | mended | `a_removed_crew_soon_finds_a_ship_that_comes_into_reach_after_a_long_outage` |
| [A site stayed metered after its last rule was lifted, while its former gateway was shut](metered-outlives-its-rule.md) | promise | mended | `a_site_is_not_metered_once_its_last_rule_is_lifted_though_its_gateway_is_shut` |
| [`mirror` filled the disk every five seconds](mirror-filled-the-disk-again-and-again.md) | promise | mended | `a_mirror_leaves_room_on_its_disk` |
| [After a start at sea, no new file became a document](mirror-refused-new-files-at-sea.md) | promise | mended | `a_new_file_becomes_a_document_after_a_start_at_sea` |
| [A removed laptop that had moved changed its link to the crew for ever](moved-crewmate-changes-links-for-ever.md) | promise | mended | `a_removed_laptop_that_has_gone_ashore_keeps_one_link_to_its_crew` |
| [The checker misses characters that their author deleted after a document had lost its name](nameless-edit-not-handed-back.md) | promise | mended | `a_document_that_has_lost_its_name_is_handed_back_without_what_was_deleted_unanswered` |
| [A disk that refused edits still made new documents](nearly-full-disk-took-new-documents.md) | promise | mended | `a_disk_that_refuses_edits_makes_no_empty_documents` |
| [After an upgrade, a report says `unchecked` though its author deleted nothing there](needless-unchecked-after-an-upgrade.md) | promise | mended | `a_passage_rests_on_the_next_character_once_its_author_has_deleted_the_one_that_it_began_at` |
| [An edit is `unchecked` though cleanup had waited for its author](needless-unchecked.md) | promise | mended | `rigs/lab/src/fleet/outcomes.rs` |
| [A new last line with no line end was refused as cut off](new-ending-passed-for-a-cut.md) | promise | mended | `a_new_ending_needs_no_line_end` |
| [At rest, two peers each said that one document was still to come from the other](new-link-is-said-to-owe-a-document.md) | promise | mended | `a_new_link_at_rest_is_not_said_to_owe_a_document` |
| [The page did not announce a new or corrected report](new-report-not-announced.md) | promise | mended | `a report is announced though there are no more than have been read` |
| [A newcomer at a paused ship never linked to its shipmate](newcomer-at-a-paused-site-links-to-nobody.md) | promise | mended | `a_newcomer_that_hears_of_the_pause_before_its_admission_has_come_still_syncs_aboard` |
| [A newcomer stayed refused for a name that had become free](newcomer-refused-for-a-freed-name.md) | promise | mended | `a_newcomer_joins_once_the_bearer_of_its_name_is_renamed` |
| [A newcomer whose ticket named only retired laptops was told to check its link](newcomer-waited-for-a-retired-host.md) | promise | mended | `a_newcomer_whose_ticket_names_only_a_retired_laptop_is_told_to_get_another` |
| [A newcomer to an old fleet waited minutes for its past, even beside a shipmate](newcomer-waits-for-the-past.md) | promise | mended | `a_newcomer_fetches_the_past_from_its_shipmate_if_that_runs` |
| [Two waits of a newcomer had no true reason](newcomer-waits-with-no-true-reason.md) | promise | mended | `a_host_names_the_inviter_that_has_left_with_its_guests_ticket` |
| [`bring-home --no-deletes` said nothing of text that a thief had wiped](no-deletes-left-wiped-text-unmentioned.md) | promise | mended | `without_deletes_a_line_that_the_thief_wiped_comes_home_and_one_that_a_shipmate_deleted_does_not` |
| [After most disks go back, nobody is confirmed above two partial peers](nobody-is-confirmed-above-two-partial-peers.md) | promise | mended | `every_kept_history_passes` |
| [On a small phone, a notice and a conflict left no line of the text](notices-left-a-phone-no-text.md) | promise | mended | `on a small phone, a notice and a conflict leave room for the text` |
| [Two peers in contact showed the same stranded text in different places](old-copies-keep-two-orders.md) | promise | mended | `an_old_copy_that_is_behind_takes_its_parents_order` |
| [Old copies went round the fleet for as long as the council was silent](old-copies-went-round-the-fleet.md) | promise | mended | `while_the_council_is_silent_each_old_copy_reaches_each_peer_about_once` |
| [An old copy, and one vote sent again and again, filled the link that a voter was catching up on](old-copy-blocks-a-catch-up.md) | promise | mended | `two_voters_that_lose_what_they_had_cut_go_on_and_clean_up` |
| [A returned laptop that could not catch up did not show the shore's edits that its shipmate brought](old-copy-that-cannot-catch-up-is-not-refreshed.md) | promise | mended | `an_old_copy_that_cannot_catch_up_shows_what_a_shipmate_had_from_the_shore` |
| [An old disk cannot search while nobody can send it the rest of one document](old-disk-cannot-search-past-one-document.md) | promise | mended | `an_old_disk_searches_the_others_and_names_the_document_that_nobody_can_send_the_rest_of` |
| [An old disk beside a slow return refused reads for as long as its link to the voters came and went](old-disk-waited-out-a-slow-return.md) | promise | mended | `neighbours.py old_disk_beside_a_slow_return` |
| [A ship's old request to return undid a later removal, while the ship was switched off](old-request-undid-a-removal.md) | promise | mended | `a_request_to_return_that_was_held_up_undoes_no_later_removal` |
| [A folder that was once mirrored made conflicts of plain imports for ever](once-mirrored-folder-stayed-so.md) | promise | mended | `a_folder_that_is_no_longer_mirrored_is_a_plain_export` |
| [A laptop that was removed long ago was stranded by a shipmate's return](once-removed-member-is-stranded.md) | promise | mended | `a_laptop_that_was_removed_long_ago_is_not_stranded_by_a_shipmates_return` |
| [One disturbed train kept a slow site a hub](one-disturbed-train-kept-a-slow-hub.md) | promise | mended | `sites_that_are_told_nothing_or_far_too_much_are_as_live_as_those_told_the_truth` |
| [One peer kept its markers after cleanup](one-peer-keeps-its-markers.md) | promise | mended | `a_view_that_is_built_thin_just_before_a_purge_ends_with_no_markers` |
| [One flipped bit lost an order, all people, or the certificate](orders-people-and-the-certificate-had-no-spare.md) | promise | mended | `orders_people_and_the_certificate_outlive_a_flipped_bit` |
| [With a flipped bit in `format`, another version's data was changed](other-format-changed-past-a-flipped-bit.md) | promise | mended | `another_versions_data_is_left_alone_though_its_format_file_is_damaged` |
| [A crew waits two minutes for each claim that replaces an outdated one](outdated-claim-waits-its-turn.md) | promise | mended | `no_delete_ashore_outdates_a_claim` |
| [The page refused text that was dropped from elsewhere after a drag](page-refused-drops-after-a-drag.md) | promise | mended | `text from elsewhere is dropped though the end of such a drag was never announced` |
| [The page stopped saving after the text around a selection was replaced](page-stopped-saving-after-a-replace.md) | promise | mended | `saving goes on after the text around a selection has been replaced` |
| [The part of a repair stayed on the disk after another neighbour had mended the document](part-of-a-repair-stayed.md) | promise | mended | `the_part_of_a_repair_goes_once_another_neighbour_has_mended_the_document` |
| [Without a peer that held every folder, the council could not be restored](partial-peers-cannot-restore-the-council.md) | promise | mended | `a_camp_restores_the_council_and_a_new_base_gets_every_folder_that_a_camp_had` |
| [A full laptop said for ever that nothing moved from its partial shipmate](partial-shipmate-said-to-be-stuck.md) | promise | mended | `a_full_laptop_that_fills_its_disk_above_a_partial_shipmate_ends_with_no_wait` |
| [Two peers in contact showed passages in different orders, after a revocation](passages-differ-in-order-between-neighbours.md) | promise | mended | `a_laptop_that_still_shows_a_revoked_peers_text_takes_its_shipmates_order` |
| [A path under 576 bytes passed no long edit, while `status` showed contact](path-under-576-bytes-passed-no-paste.md) | promise | mended | `a_paste_crosses_a_path_that_is_narrower_than_any_should_be` |
| [A pause that was taken on a full disk was gone after a restart](pause-on-a-full-disk-is-forgotten.md) | promise | mended | `a_rule_that_cannot_be_written_holds_with_a_warning_until_it_can` |
| [At a camp, people are not named in a document that has changed folder](people-are-not-named-in-a-moved-document.md) | promise | mended | `a_camp_holds_the_typists_of_a_document_that_was_moved_in` |
| [The policy removed a member whose edits were on their way ashore](policy-outruns-a-hand-in.md) | promise | mended | `the_policy_does_not_remove_a_member_whose_edits_are_on_their_way_ashore` |
| [The policy removed more than a quarter of the fleet](policy-removes-over-a-quarter.md) | promise | mended | `a_return_makes_no_room_for_the_policy_to_remove_another` |
| [Turning the policy on removed a member that was catching up](policy-turned-on-in-mid-catch-up.md) | promise | mended | `a_policy_that_is_turned_on_does_not_remove_a_ship_that_is_catching_up` |
| [A preview that is made from summaries can be refused, and the whole base then comes in one piece](preview-from-summaries-is-refused.md) | promise | mended | `a_preview_keeps_the_marker_of_a_delete_that_waited_on_the_link` |
| [The judge denied a true reason for `moved`](provisional-report-gives-another-reason.md) | promise | mended | `test_a_footing_is_a_character_of_a_checkpoint_that_its_author_held` |
| [After a restore, an edit that was typed beside stranded text had no report](quiet-report-after-a-restore.md) | promise | mended | `a_member_that_typed_beside_stranded_text_is_reported_if_its_disk_was_put_back` |
| [An edit is said to have reached another site, while its folder is still on the way there](reach-counts-a-folder-that-is-arriving.md) | promise | mended | `a_camp_whose_folders_are_arriving_is_no_copy` |
| [A read error that passed undid an edit of the settings, or brought back an old token](read-error-undid-an-edit-of-the-settings.md) | promise | mended | `a_read_error_does_not_undo_an_edit` |
| [A peer that was started on a read-only volume served no reads](read-only-volume-serves-nothing.md) | promise | mended | `a_peer_that_starts_on_a_read_only_volume_serves_reads` |
| [A report that had been read was announced as new](read-report-was-announced-again.md) | promise | mended | `a report that was read is no news when only its digest changes, as it does on becoming final` |
| [Healthy tablets were closed when many opened one large document](reading-sockets-were-closed.md) | promise | mended | `of_many_that_open_a_large_text_only_those_that_stall_are_closed` |
| [A lone voter that had rebuilt its own table took it for a copy, and waited for an operator](rebuilt-table-passed-for-a-copy.md) | promise | mended | `neither_chores_nor_damage_make_a_copy` |
| [A preview that was refused again and again stopped the sender's edits to other documents](refused-preview-stops-other-documents.md) | promise | mended | `a_refused_preview_holds_up_no_other_document` |
| [An edit that had just been issued again was said to have reached another site](reissued-edit-is-said-to-be-elsewhere.md) | promise | mended | see its file |
| [A removed peer sent its crewmate no old copy for two minutes](removed-shipmate-stops-sending-old-copies.md) | promise | mended | `a_pause_shortens_when_the_link_proves_faster_and_never_grows` |
| [A colleague's rename opened a private folder to all users](rename-opened-a-private-folder.md) | promise | mended | `a_private_folder_stays_private_through_a_rename` |
| [Renaming a top-level folder emptied the list of each laptop that chose it](renamed-folder-leaves-the-camps.md) | promise | mended | `a_camp_keeps_a_chosen_folder_that_is_renamed` |
| [Renaming a hub cut off the ships that dialled it by `[addresses]`](renamed-hub-is-not-dialled.md) | promise | mended | `an_address_from_the_settings_is_still_tried_when_its_peer_is_renamed` |
| [Renaming a hub cut off the ships that reached it by `[addresses]` and TCP](renamed-hub-is-not-tunnelled-to.md) | promise | mended | `a_ship_that_tunnels_to_an_address_in_its_settings_goes_on_when_the_hub_is_renamed` |
| [After a folder was added at sea, nothing could be renamed or deleted](renames-wait-for-another-folder.md) | promise | mended | `only_the_names_in_a_folder_that_is_yet_to_come_wait_for_it` |
| [A report that damage had made `unchecked` was hidden from its user](report-for-no-client.md) | promise | mended | `a_member_that_typed_beside_stranded_text_is_told_if_damage_leaves_that_unchecked` |
| [A ship that returns with edits to thousands of documents stands still while it judges them](reports-of-many-documents-stop-the-peer.md) | promise | mended | `text.py return_to_many_documents_stops_the_peer` |
| [A retired peer said `unchecked` of an edit that it could have judged](retired-author-did-not-judge-a-carried-edit.md) | promise | mended | `a_carried_edit_is_judged_if_its_author_reads_of_its_cut_and_of_its_own_retirement_together` |
| [A laptop that was retired in mid-return had no reports for the edits that a shipmate had carried](retired-in-mid-return-lacked-reports.md) | promise | mended | `a_peer_that_is_retired_when_only_one_document_has_caught_up_reports_what_a_shipmate_had_carried` |
| [`remove` of a retired laptop said that it had been removed](retired-laptop-was-said-to-be-removed.md) | promise | mended | `a_retired_laptop_is_not_said_to_be_removed` |
| [The retry of a delete that a write-off has kept is refused](retry-of-a-kept-delete-is-refused.md) | promise | mended | `the_retry_of_a_delete_that_has_outlasted_a_write_off_is_called_saved` |
| [A retry of a saved edit got 503 while its damaged peer joined again](retry-put-off-while-joining-again.md) | promise | mended | `the_retry_of_an_edit_that_went_with_its_documents_name_waits_and_then_takes_effect_once` |
| [A returned member's edits waited for the council](returned-members-edits-wait-for-the-council.md) | promise | mended | `a_returned_members_edits_reach_another_site_without_the_council` |
| [A sound ship took its own carried edits for a sign of a lost disk](returning-ship-doubted-its-receipts.md) | promise | mended | `a_sound_ship_that_comes_home_document_by_document_is_in_no_doubt` |
| [A returning ship sent back the markers that it had just fetched, ahead of its one line](returning-ship-sent-the-markers-back.md) | promise | mended | `a_returning_ship_does_not_send_back_the_markers_that_it_has_just_fetched` |
| [A return loaded all the markers of a document](returns-load-all-markers.md) | promise | mended | `a_removed_ship_comes_home_without_loading_all_the_markers` |
| [Shipmates showed different texts if a revoked peer's edit was stranded aboard, and the fleet had it](revoked-peers-delivered-edit-keeps-shipmates-apart.md) | promise | mended | `a_revoked_peers_text_leaves_an_old_copy_though_the_fleet_has_the_edit_before` |
| [A revoked peer's text stayed on an old copy, so that peers in contact showed different texts](revoked-text-stays-on-an-old-copy.md) | promise | mended | `a_revoked_peers_text_leaves_an_old_copy_though_nothing_else_has_changed` |
| [A rolling log of 5 kB filled its author's memory](rolling-log-fills-the-memory.md) | promise | mended | `a_rolling_log_takes_no_more_memory_as_it_goes_on` |
| [A scenario failed now and then on an `unchecked` that was true](scenarios-refute-a-true-unchecked.md) | promise | mended | `cleanup_need_not_wait_for_a_removed_peer_to_look_at_its_last_edits` |
| [A seal was removed in a fleet at rest](seal-was-removed-in-a-fleet-at-rest.md) | promise | mended | `rigs/lab/src/fuzz/storm/administration.rs` |
| [Seals make a fast typist's keystrokes many times dearer](seals-make-each-keystroke-dear.md) | promise | mended | `so_is_typing_in_a_text_that_has_no_white_space` |
| [Damaged seals that had outlived their document could not be given up](seals-outlived-their-document.md) | promise | mended | `rigs/lab/histories/seals-without-their-document.txt` |
| [A `give-up` of several documents could not be finished by running it again](second-give-up-stopped-at-what-was-done.md) | promise | mended | `a_give_up_goes_on_past_a_document_that_needs_none` |
| [With the new syncs, 600 peers on one disk did not clean up in time](second-sync-slows-a-shared-disk.md) | promise | mended | `driftline-lab run scenarios/peak-short.toml --mode real` |
| [Shipmates do not sync beneath a laptop that lacks their folder](shipmates-apart-beneath-a-laptop-without-their-folder.md) | promise | mended | `shipmates_sync_though_the_senior_laptop_is_too_far_ahead_to_join_their_folder` |
| [A peer that was always stopped within seconds never compacted](short-lives-never-compact.md) | promise | mended | `a_laptop_that_never_runs_for_long_still_compacts` |
| [At a silent site, a laptop that had lost its data did not talk to its shipmate](silent-to-its-shipmate-after-a-lost-disk.md) | promise | mended | `a_laptop_that_loses_its_data_at_a_paused_site_fetches_it_from_its_shipmate` |
| [The policy counted time in which every voter slept](sleep-counts-as-silence.md) | promise | mended | `time_in_which_all_voters_slept_is_no_silence` |
| [Two waits give no reason, and other small faults of the command line](small-faults-of-the-command-line.md) | promise | mended | `a_fetch_says_why_it_waits` |
| [Small faults of the editor and the Fleet page](small-faults-of-the-editor-and-fleet-pages.md) | promise | mended | `Ctrl E works with Caps Lock on` |
| [Four of the operator's commands misled on a full or damaged disk, or in a preview](small-faults-of-the-operators-tools.md) | promise | mended | `crates/daemon/tests/processes/plain_answers.rs` |
| [The pages for the trash, renames and history leave things out](small-faults-of-the-trash-and-rename-pages.md) | promise | mended | `a restore says what the document is called, if its name has been used again` |
| [Some photographs get a bad preview, size or ending](some-photographs-are-shrunk-or-measured-badly.md) | promise | mended | `a_photograph_is_measured_as_it_stands_upright` |
| [`start` gave up on a folder that was busy for a moment, or whose settings were damaged](start-started-nothing.md) | promise | mended | `a_start_waits_for_whoever_still_has_the_folder` |
| [A fleet that had left a slow hub stayed beneath a thin station](stations-did-not-move-back-to-their-hub.md) | promise | mended | `stations_move_back_to_their_only_hub_soon_after_it_has_recovered` |
| [`status` failed on every peer when a blocker's name had changed hands](status-failed-for-a-renamed-blocker.md) | promise | mended | `status_works_while_a_laptop_whose_name_has_changed_hands_holds_up_cleanup` |
| [`status` stopped saying that a peer syncs through a tunnel](status-forgets-its-tunnel.md) | promise | mended | `a_tunnel_in_use_is_still_named_after_a_lull_or_a_sleep` |
| [Status gave no reason for refusing reads after a move](status-gave-no-reason-for-held-reads.md) | promise | mended | `a_peer_whose_fleet_was_moved_says_why_it_holds_back_reads` |
| [SIGTERM ended in exit code 1 if the stop was the first to find the disk full](stop-fails-on-a-full-disk.md) | promise | mended | `a_stop_that_is_the_first_to_find_the_disk_full_is_no_failure` |
| [A stranded edit passed newer text, though its anchor's marker was still there](stranded-edit-passed-text-before-its-marker.md) | promise | mended | `a_members_edit_beside_stranded_text_keeps_its_place_though_its_anchor_is_deleted` |
| [Stranded edits never left their site while a council that was in contact decided nothing](stranded-edits-wait-for-a-council-in-contact.md) | promise | mended | `stranded_edits_reach_other_sites_while_a_council_that_is_in_contact_decides_nothing` |
| [Commands under `sudo` left root's files in the folder](sudo-locked-the-owner-out.md) | promise | mended | `whoever_runs_a_command_leaves_the_folder_its_owners` |
| [A tablet could be given the wrong address, or the wrong advice](tablets-are-misdirected.md) | promise | mended | `tablets_are_sent_to_the_sites_network_before_any_tunnel` |
| [TCP was not tried while UDP worked one way](tcp-is-not-tried-while-udp-comes-in.md) | promise | mended | `a_member_that_is_heard_but_never_answers_is_named_to_the_transport_until_it_does` |
| [Tests of real peers held each other's files and sockets open](tests-held-each-others-files-open.md) | promise | mended | `a_start_waits_for_whoever_still_has_the_folder` |
| [Tests of real processes failed by chance, once there were over 255 peers in all](tests-ran-out-of-addresses.md) | promise | mended | `Station::new` |
| [Five tests failed when the disk stalled or was slow](tests-that-a-stalled-disk-fails.md) | promise | mended | see its file |
| [`pack --text` writes files of over 8 MiB](text-parcels-pass-their-bound.md) | promise | mended | `a_file_that_is_no_longer_asked_for_leaves_the_packs_and_no_mail_passes_8_mib` |
| [The tablets' certificate does not always come back after a slow clock](the-certificate-does-not-come-back-after-a-slow-clock.md) | promise | mended | `a_certificate_that_lan_on_makes_under_a_slow_clock_goes_with_the_right_time` |
| [A wrong clock destroyed the tablets' certificate, and a running peer let it expire](the-certificate-is-renewed-at-the-wrong-times.md) | promise | mended | `the_certificate_outlasts_a_wrong_clock_and_is_renewed_while_the_peer_runs` |
| [Cleanup cost a thin link 31 B/s, against a limit of 30](thin-link-sat-on-its-limit.md) | promise | mended | `a_link_too_thin_for_the_load_keeps_open_documents_live_and_falling_behind_adds_no_work` |
| [A third laptop never got the markers that one shipmate had lent to another](third-shipmate-gets-no-lent-markers.md) | promise | mended | `shipmates_go_on_syncing_if_the_link_drops_during_a_preview` |
| [The tour described a conflict that was not there](tour-told-of-a-missing-conflict.md) | promise | mended | `it tells of no conflict if the visitor has changed the pressure, and follows a restarted demo` |
| [A peer that was damaged twice did not report the loss of a shipmate's stranded edit](twice-damaged-carrier-reports-no-loss.md) | promise | mended | see its file |
| [Two sites that hold only some folders exchanged nothing without a full peer](two-camps-exchange-nothing.md) | promise | mended | `two_camps_exchange_their_folder_with_no_full_peer` |
| [In the text engine alone, two duplicates in a row brought purged text back](two-duplicates-bring-purged-text-back.md) | promise | mended | `a_repeated_delete_lets_no_repeated_insert_of_a_forgotten_stream_in` |
| [Two equal restores of over 4 MiB left the text twice](two-long-restores-in-parts-stood-twice.md) | promise | mended | `two_equal_restores_leave_one_copy_though_each_takes_several_edits` |
| [Two more ways in which entries of a log conflicted](two-more-ways-for-entries-to-conflict.md) | promise | mended | `a_first_text_that_another_has_gone_on_with_and_the_middle_of_an_entry_raise_nothing` |
| [Two kinds of rename at sea still end a protection](two-renames-at-sea-still-end-a-protection.md) | promise | mended | `a_protection_follows_a_folder_of_attachments_and_a_rotation` |
| [A peer that restarts beside a slow return stays unconfirmed, and does not say why](unconfirmed-beside-a-slow-return.md) | promise | mended | `a_document_is_not_confirmed_without_stranded_text_in_another_branch_of_the_tree` |
| [`unpack` overlooks parcels in ordinary mail](unpack-misses-parcels-in-ordinary-mail.md) | promise | mended | `a_parcel_is_found_once_however_it_was_sent_and_saved` |
| [`export --replace` over a file that it could not read stopped every later export to that folder](unreadable-file-stopped-every-export.md) | promise | mended | `a_file_that_cannot_be_read_is_replaced_and_leaves_the_bases_usable` |
| [An `unwatch` overtook the change of the edit before it](unwatch-overtook-a-change.md) | promise | mended | `an_unwatch_does_not_overtake_the_change_of_an_edit_before_it` |
| [A cut-off ship is told that contact with a retired laptop will end its wait, and it does not](waits-for-a-retired-peer-in-reach.md) | promise | mended | `a_ship_that_reaches_only_a_retired_laptop_is_sent_to_the_fleet` |
| [Python's `watch` waited twice its patience for a frozen peer](watch-outlasted-its-patience.md) | promise | mended | `test_a_running_watch_counts_a_frozen_peers_silence_against_its_patience` |
| [A returning ship lost the history of its voyage](withdrawal-took-a-ships-history.md) | promise | mended | `restores` |
| [A member's edit that was withdrawn alive was `unchecked`, though cleanup had waited for it](withdrawn-alive-had-no-look.md) | promise | mended | `a_delete_that_was_withdrawn_alive_has_its_look_before_the_markers_go` |
| [An expelled laptop showed an epoch with its reason left blank](withheld-epoch-shown-as-true.md) | promise | mended | `a_retired_laptop_shows_no_epoch_whose_reason_is_withheld` |
| [A tab that is just waking drops what is typed over a selection](woken-tab-drops-typing-over-a-selection.md) | promise | mended | `while shared typing is out of the editor, what %s would write over a selection is kept beside it` |
| [A woken tab says "You deleted some of this" of typing that nobody deleted](woken-tab-says-that-typing-was-deleted.md) | promise | mended | `web/src/sync/tab.test.ts` |
| [A write-off waits for good for an empty partial peer beneath another](write-off-waits-for-an-empty-partial-peer.md) | promise | mended | `rigs/lab/histories/lost-cut-above-an-empty-partial-peer.txt` |
| [A cut was written off while a member that held it was away](write-off-went-by-an-old-word.md) | promise | mended | `a_cut_is_not_given_up_on_the_old_word_of_a_member_that_has_got_it_since` |
| [One laptop's clock defeats the budget](wrong-clock-defeats-the-budget.md) | promise | mended | `a_clock_that_is_a_month_out_spends_nothing_that_its_shipmates_would_not` |
