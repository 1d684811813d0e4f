# Bugs

One file for each bug that has been found since 0d7b917: 108 mended, 19 partly mended, 44 open, and 2 that no program can mend.
Cases that share one cause are one bug. Each file names all its tests and cases. `make cases` runs the cases, and expects those of
[open.txt](../../rigs/cases/open.txt) to fail. Tests that are expected to fail have "known issue" in their names.

| Bug | Class | State | Test or case |
|---|---|---|---|
| [Damage to a returning peer took a saved edit, and no loss named it](damage-in-a-return-names-no-loss.md) | lost | open | `known_issue_damage_to_a_returning_peer_takes_an_edit_and_no_loss_names_it` |
| [Typing that a paused tab takes back stays, if another tab has saved it](taken-back-typing-stays.md) | lost | open | `known issue: typing that a paused tab takes back is deleted or listed, though another has saved it` |
| [When one laptop of a ship comes back, its absent shipmate is counted as in contact for some seconds](absent-shipmate-counted-in-contact.md) | wrong | open | `preview_drop` |
| [An edit is called `exact` though a peer that was removed with its author had deleted its anchor](exact-beside-another-removed-peers-delete.md) | wrong | open | `known_issue_an_edit_is_exact_beside_the_delete_of_a_peer_that_was_removed_with_it` |
| [A removed ship's edit to a document that is given up gets no report, and its sound disk is blamed](give-up-blames-a-sound-disk.md) | wrong | open | `give_up` |
| [An edit is called `moved` though its anchor had moved before it was typed](moved-after-the-move.md) | wrong | open | `known_issue_an_edit_is_called_moved_though_its_anchor_had_moved_before_it_was_typed` |
| [A peer that was put back from a backup calls its re-anchored edit `exact`](old-disk-calls-a-moved-edit-exact.md) | wrong | open | `known_issue_an_old_disk_calls_its_reanchored_edit_exact` |
| [With the parity lost, an old page of the table is believed, and a voter's records go back unseen](old-page-is-believed.md) | wrong | open | `known_issue_without_parity_an_old_page_is_believed` |
| [A leader that is reverted with its memory can fork the ledger unseen](reverted-leader-keeps-its-term.md) | wrong | open | `known_issue_a_leader_that_is_reverted_with_its_memory_forks_unseen` |
| [One member with a changed program can take over the fleet](ledger-is-not-signed.md) | security | open | `removed_key_takes_over` |
| [One message from a changed program stops the council, or blocks typing](one-message-stops-the-fleet.md) | security | open | `member_stops_the_council` |
| [A revoked key can fork a ship that has not heard, or write there as another](revoked-key-misleads-a-ship.md) | security | open | `revoked_operator_captures_a_ship` |
| [A stranger's flood can fill a thin uplink or keep a caller out, and its greeting shows in status](strangers-flood-a-port.md) | security | open | `known_issue_a_flood_of_echoes_is_answered_in_full` |
| [With a cut full of holes, a return takes gigabytes](return-takes-gigabytes.md) | crash | open | `half_a_backlog_makes_a_return_take_gigabytes` |
| [Two copies of a folder take a slow link from each other before either can use it](copies-take-a-link-from-each-other.md) | hang | open | `known_issue_two_copies_take_a_slow_link_from_each_other_before_either_can_use_it` |
| [A large return, or reading its reports, stops the peer for many seconds](large-return-stops-the-peer.md) | hang | open | `reports_stop_the_peer` |
| [A disk that others' edits have filled stays full, although cleanup would free it](others-edits-fill-the-disk.md) | hang | open | `others_edits_fill_the_disk` |
| [The policy removes a member that is catching up, again and again](policy-outruns-a-catch-up.md) | hang | open | `policy_outruns_a_catch_up` |
| [An older copy does not reach a damaged leader through a peer that is damaged too](remnant-stops-at-a-damaged-peer.md) | hang | open | `known_issue_an_older_copy_does_not_pass_through_a_peer_that_is_damaged_too` |
| [One voter that keeps restarting stops cleanup](restarting-voter-stops-cleanup.md) | hang | open | `restarting_voter_stops_cleanup` |
| [Cleanup waits for a returned peer that reaches the leader only through its shipmate](returned-peer-unheard-through-a-shipmate.md) | hang | open | `known_issue_a_returned_peer_is_not_heard_through_its_shipmate` |
| [With short contacts, a ship never leaves a dead parent](ship-never-leaves-a-dead-parent.md) | hang | open | `ship_never_leaves_a_dead_parent` |
| [On a thin link, a returned ship's edits come home last, or never](stranded-document-comes-home-last.md) | hang | open | `thin_link_never_brings_it_home` |
| [A transfer that outlasts its contacts begins again for ever](transfers-begin-again.md) | hang | open | `paste_never_leaves_a_laptop_that_is_shut_down` |
| [Two legal halves make a document that no newcomer can fetch](two-full-halves.md) | hang | open | `two_full_halves_shut_newcomers_out` |
| [A member's own edit waits for the council, and is reported, because it has shown another's that died](bystander-waits-for-a-claim.md) | promise | open | `known_issue_a_bystanders_edit_waits_with_anothers_withdrawn_one` |
| [The simulator's checker refutes an `unchecked` that seems to be true](checker-refutes-a-true-unchecked.md) | promise | open | `known_issue_the_checker_refutes_an_unchecked_whose_marker_went_between_two_looks` |
| [After cleanup, a document can take over five times its text](cleaned-document-takes-over-three-times.md) | promise | open | `table_takes_five_times_its_text` |
| [A crew stops syncing when only some of it is admitted again](crew-of-which-one-is-back.md) | promise | open | `crew_is_split_by_a_short_pass` |
| [A crew writes apart after one of it is removed again](crew-writes-apart.md) | promise | open | `known_issue_a_crew_writes_apart_after_one_of_it_is_removed_again` |
| [After a steep failover during an import, an edit can take longer than the minute that its test allows](edit-is-slow-after-a-steep-failover.md) | promise | open | `known_issue_after_a_steep_failover_at_some_moments_an_edit_takes_over_a_minute` |
| [Each start of a writing peer stays in everyone's memory, and in every cut](every-start-stays-in-memory.md) | promise | open | `every_start_stays_in_memory` |
| [The fuzzer's operator restores the council on a copy that is away, and forks the fleet](fuzzer-restores-an-absent-copy.md) | promise | open | `known_issue_the_fuzzers_operator_restores_the_council_on_a_copy_that_is_away` |
| [The fuzzer refutes a follower's `moved` by the provisional `exact` of a peer that is away](fuzzer-trusts-an-absent-exact.md) | promise | open | `known_issue_a_followers_move_is_refuted_by_the_provisional_exact_of_a_peer_that_is_away` |
| [Along a long chain of slow links, cleanup stops](long-chain-stops-cleanup.md) | promise | open | `wire-long-chain` |
| [A member that could dial a cut-off station never tries](member-that-could-dial-never-does.md) | promise | open | `member_that_could_dial_never_does` |
| [A ship believes no member that it has not heard of](no-proof-of-admission.md) | promise | open | `newcomer_and_cut_off_ship_never_sync` |
| [A laptop that was removed long ago is stranded by a shipmate's return](once-removed-member-is-stranded.md) | promise | open | `once_removed_member_is_stranded` |
| [A returned member's edits wait for the council](returned-members-edits-wait-for-the-council.md) | promise | open | `returned_member_cannot_deliver` |
| [With a second sync in each commit, 600 peers on one disk do not clean up in time](second-sync-slows-a-shared-disk.md) | promise | open | `driftline-lab run scenarios/peak-short.toml --mode real` |
| [Shipmates do not see each other's edits if the link drops during a preview](shipmates-write-apart-on-a-preview.md) | promise | open | `preview_drop` |
| [With stubs for retries, an edit in a busy fleet costs over four bytes](stubs-cost-over-four-bytes.md) | promise | open | `driftline-lab run scenarios/peak-short.toml --mode sim` |
| [TCP is not tried while UDP works one way](tcp-is-not-tried-while-udp-comes-in.md) | promise | open | `tcp_is_not_tried_while_udp_comes_in` |
| [A cut-off ship is told that contact with a retired laptop will end its wait, and it does not](waits-for-a-retired-peer-in-reach.md) | promise | open | `known_issue_a_ship_waits_for_a_retired_laptop_that_it_can_reach` |
| [`export` wrote an old disk's text over the only copy of saved edits](export-from-an-old-disk.md) | lost | partly mended | `an_export_from_an_old_disk_spares_what_that_lacks_and_backs_up_the_rest` |
| [`import` dropped a log entry that read like part of a colleague's](import-dropped-an-entry.md) | lost | partly mended | `an_entry_that_reads_like_part_of_a_colleagues_is_kept_unless_it_may_have_been_sent` |
| [A majority of copies or of empty disks decided by an old roster](old-disks-decided.md) | lost | partly mended | `a_council_of_copies_waits_for_an_operator_since_it_may_never_have_met_a_member` |
| [Past parity, one damaged page could cost the whole table](one-page-past-parity-cost-the-table.md) | lost | partly mended | `without_parity_neither_the_header_nor_any_of_redbs_own_pages_costs_the_whole_table` |
| [A document that was damaged on the only holder of the newest cut could only be given up](only-holder-could-not-be-mended.md) | lost | partly mended | `a_lone_voter_that_is_damaged_is_mended_from_an_older_copy_and_loses_only_what_no_disk_has` |
| [A machine that was reverted with its memory used ids twice](revert-with-memory-used-ids-twice.md) | lost | partly mended | `a_reverted_peer_uses_new_ids_after_a_sign_or_if_it_had_begun_no_stream` |
| [A running copy of a folder acknowledged for its original](copy-acknowledged-for-its-original.md) | wrong | partly mended | `a_copy_of_a_folder_does_not_acknowledge_for_its_original` |
| [An edit was called `exact` though nothing was left to show that](exact-without-evidence.md) | wrong | partly mended | `an_edit_that_a_shipmate_handed_in_is_unchecked_only_if_cleanup_has_taken_the_evidence` |
| [`import` changed the twin of a step that repeats in a renumbered list](import-changed-a-steps-twin.md) | wrong | partly mended | `a_renumbered_step_is_not_taken_for_its_twin` |
| [`import` of a changed column mistook the rows of a table, or typed them anew](import-mistook-rows-of-readings.md) | wrong | partly mended | `rows_keep_their_characters_when_a_column_of_readings_changes` |
| [`import` put a colleague's change on the wrong row, if two rows had swapped their times](import-took-swapped-rows-for-corrected.md) | wrong | partly mended | `two_changes_to_a_row_do_not_merge_if_it_has_swapped_times_with_another` |
| [An old disk was confirmed by a peer just as stale, and answered before it had caught up](old-disk-passed-for-current.md) | wrong | partly mended | `an_old_disk_and_a_stale_shipmate_do_not_confirm_each_other` |
| [A retry took effect twice after its receipt was lost or damaged](retry-doubled-after-a-lost-disk.md) | wrong | partly mended | `a_retry_takes_effect_once_after_an_old_or_empty_disk` |
| [A browser gave the lasting token to whatever held the port](browser-gave-away-the-token.md) | security | partly mended | `nothing that the browser sends or stores while the peer is stopped is of use later` |
| [A revoked or retired laptop went on reading names, addresses and reasons](expelled-key-follows-the-roster.md) | security | partly mended | `an_expelled_key_is_given_no_later_name_or_reason_however_little_it_has_read` |
| [What a revoked key had planted in a ship's ledger outlasted the news, and kept the ship from acting on it](forged-state-outlasts-the-news.md) | security | partly mended | `nothing_that_a_revoked_key_dates_ahead_outlasts_the_news_or_goes_home_with_a_ship` |
| [`import` doubled a row of readings in which two people had changed different words](import-doubles-a-row-that-both-changed.md) | promise | partly mended | `two_changes_to_a_row_merge_if_it_has_kept_its_time_and_its_place` |
| [A lone voter that had rebuilt its own table took it for a copy, and waited for an operator](rebuilt-table-passed-for-a-copy.md) | promise | partly mended | `a_table_that_is_rebuilt_is_no_copy_unless_it_was_one_before` |
| [With everyone in contact, a document took thousands of times its text](views-outgrow-their-text.md) | promise | partly mended | `a_small_busy_document_keeps_within_its_multiple_between_cleanups` |
| [The only voter's original folder, started again after a move, forks the fleet](original-folder-comes-back.md) | wrong | cannot be mended | `a_rollback_that_leaves_no_trace_forks_the_fleet_in_plain_sight_and_loses_no_saved_edit` |
| [Two passages that damage has separated may end up in the wrong order](passages-change-order-after-damage.md) | wrong | cannot be mended | `a_lone_voter_that_is_damaged_is_mended_from_an_older_copy_and_loses_only_what_no_disk_has` |
| [After a lost disk, another edit under an id that had been used was called saved, and was not](another-edit-passed-for-a-retry.md) | lost | mended | `another_edit_under_an_id_that_went_with_the_disk_is_saved` |
| [A crash of the browser lost up to a minute of waiting typing](browser-crash-lost-a-minute.md) | lost | mended | `typing is kept though a crash has taken localStorage back to before it` |
| [A power cut and one damaged bit or sector lost saved edits, with no report](damage-passed-for-a-torn-write.md) | lost | mended | `a_power_cut_and_then_damage_to_the_log_or_to_its_copy_loses_no_commit` |
| [A waiting delete was dropped when its text had been renamed](delete-across-a-renaming.md) | lost | mended | `a waiting delete finds its text, though damage to an earlier edit has had that renamed` |
| [A delta that was coded before a give-up brought the old text back, and an edit to that was lost](delta-outlived-a-give-up.md) | lost | mended | `a_delta_that_was_coded_before_a_give_up_does_not_bring_the_old_text_back` |
| ["Dismiss" destroyed rescued texts that the page had never shown](dismiss-dropped-unseen-texts.md) | lost | mended | `Dismiss takes only the losses that are drawn, and asks before it drops a text` |
| [Typing passed for saved because another tab had used its id](forked-draft-passed-for-saved.md) | lost | mended | `nor, for its %s, because what was saved under it is gone` |
| [A peer that had lost its ledger gave a document up again, with the edits made since](given-up-twice.md) | lost | mended | `a_peer_that_has_lost_its_ledger_does_not_give_a_document_up_a_second_time` |
| [A leader that had joined again without a document pieced it together from a base that was too old](old-base-passed-for-a-missing-one.md) | lost | mended | `a_leader_that_joined_again_without_a_document_does_not_take_its_old_base_for_a_new_one` |
| [One old sector of the log threw away saved edits that its copy had](old-sector-of-a-log-hid-its-copy.md) | lost | mended | `of_a_log_and_a_copy_that_are_a_flush_apart_the_newer_wins` |
| [An old table went unnoticed if the other log seemed to follow on from it](old-table-hid-behind-the-other-log.md) | lost | mended | `an_old_table_is_a_loss_also_if_the_other_log_seems_to_follow_on_from_it` |
| [An old table among new files lost saved edits with no report](old-table-went-unnoticed.md) | lost | mended | `an_old_table_among_new_files_is_a_loss_until_the_next_commit` |
| [One unreadable sector failed 64 pages, more than parity can mend](one-unreadable-sector-failed-its-neighbours.md) | lost | mended | `one_unreadable_sector_does_not_take_its_neighbours_with_it` |
| [A crash in a flush, or after the table had shrunk, left parity that could not mend one sector](parity-was-stale-in-a-flush.md) | lost | mended | `a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing` |
| [Another tab threw away what a paused tab typed after it woke](paused-tab-lost-its-typing.md) | lost | mended | `what a paused tab types after its draft was taken over is saved too` |
| [Read errors that passed made a peer replace its table and empty its logs](read-errors-destroyed-a-sound-disk.md) | lost | mended | `read_errors_that_pass_leave_the_table_and_its_parity_as_they_were` |
| [After a crash of the browser, a nearly full storage kept a draft from being recovered](recovery-in-a-full-storage.md) | lost | mended | `a draft that took the room which another gave up is recovered in a full storage` |
| [Data that was restored in place passed for a restart](restore-in-place-passed-for-a-restart.md) | lost | mended | `data_that_is_put_back_in_place_is_a_copy` |
| [A restore under a running peer replaced its lock, and let a second process in](restore-replaced-the-lock.md) | lost | mended | `a_restore_of_every_file_does_not_let_a_second_process_in` |
| [A saved delete came back when another peer's delete of the same text was revoked](saved-delete-comes-back.md) | lost | mended | `a_saved_delete_stays_though_a_revoked_peer_had_deleted_the_same_a_moment_before` |
| [Two histories of the ledger were taken for one, and saved edits vanished](two-histories-taken-for-one.md) | lost | mended | `histories_that_differ_only_in_a_setting_are_told_apart_whichever_is_longer` |
| [A give-up or a write-off dropped text that a peer held and did not show, with no report](unshown-text-went-unreported.md) | lost | mended | `edits_that_a_shipmate_only_carries_are_reported_when_their_document_is_given_up` |
| [The way out of a fork dropped an edit in silence](way-out-of-a-fork.md) | lost | mended | `an_import_names_every_file_whose_edits_stayed_on_a_retired_laptop` |
| ["Add at the end" could say "Added" and add nothing](add-at-the-end-added-nothing.md) | wrong | mended | `refused text that was added at the end and deleted can be added again` |
| [A member that had been in contact for under five seconds was shown as never heard](brief-contact-is-forgotten.md) | wrong | mended | `the_briefest_contact_is_remembered` |
| [A colleague's edit left an input method's draft beside its result](composition-left-beside-its-result.md) | wrong | mended | `a composition is replaced by its result, though a colleague has written beside it: %j, %j` |
| [A council of copies confirmed its text by its old roster](copies-confirmed-by-their-old-roster.md) | wrong | mended | `a_council_of_copies_does_not_confirm_itself_by_its_old_roster` |
| [A dead link passed for alive for minutes, and old text for fresh](dead-link-passes-for-alive.md) | wrong | mended | `a_silent_link_is_stalled_within_a_fixed_time_whatever_its_round_trip_and_lag` |
| [A revoked peer's text showed again on the laptop that had deleted it](deleted-text-shows-again.md) | wrong | mended | `a_revoked_peers_text_stays_deleted_when_a_shipmate_has_carried_the_delete` |
| [The doctor called a folder damaged after a plain power cut, and exited with 0 on damage if it salvaged](doctor-took-a-power-cut-for-damage.md) | wrong | mended | `a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing` |
| [A document that vanished together with both copies of the store's head was never fetched again](document-vanished-with-the-head.md) | wrong | mended | `a_document_that_vanishes_together_with_the_stores_head_is_fetched_again` |
| [The editor showed an emoji that the peer had as two U+FFFD](emoji-in-halves.md) | wrong | mended | `an emoji that comes in halves is saved whole, and a lone half is shown as it is saved` |
| [A file that was exported from a trimmed view was said to hold edits that the peer lacked](export-from-a-trimmed-view.md) | wrong | mended | `an_export_from_a_trimmed_view_is_not_taken_to_hold_edits_that_the_peer_lacks` |
| [A final report changed, or became provisional again](final-report-changes.md) | wrong | mended | `a_final_report_stays_final_through_another_return` |
| [An edit that went along with a moved anchor was called `exact`](follower-called-exact.md) | wrong | mended | `an_edit_that_goes_along_with_a_moved_anchor_has_moved` |
| [A text was called fresh while edits were known to be missing](fresh-while-edits-are-known-to-be-missing.md) | wrong | mended | `a_document_is_not_fresh_while_a_paste_is_on_its_way` |
| ["Go there" and search hits selected other text](go-there-selected-other-text.md) | wrong | mended | `an operator removes a ship, which returns and is told where its edits went` |
| [A large import was cut in mid-line](import-cut-a-line-in-two.md) | wrong | mended | `a_large_paste_leaves_the_line_below_it_to_a_colleague` |
| [`import` mistook one line for another, and rewrote more than its user had changed](import-mistook-lines.md) | wrong | mended | `a_line_that_only_one_side_changed_keeps_its_place_its_wording_and_its_characters` |
| [`import` typed in again what the peer had yet to get back](import-on-an-old-disk.md) | wrong | mended | `an_import_on_an_old_disk_waits_for_what_that_lacks` |
| [`import` took bases that it could not use for none, and misnamed files](import-without-its-bases.md) | wrong | mended | `a_base_that_cannot_be_read_or_written_is_not_taken_for_none` |
| [`lacks` left out a run of which the peer had only a part](lacks-part-of-a-run.md) | wrong | mended | `a_run_is_lacking_until_all_of_it_has_come` |
| [A draft that another tab had saved was saved again after a day](old-draft-saved-twice.md) | wrong | mended | `a saved draft that a crash of the browser brings back is not saved again two days later` |
| [A member is told of a refusal that it met before it joined](old-refusal-haunts-a-member.md) | wrong | mended | `a_removed_peer_is_not_told_of_a_refusal_from_before_it_joined` |
| [The editor showed old text without saying so](old-text-without-a-warning.md) | wrong | mended | `a text is not fresh while a full disk keeps its changes away` |
| [The page showed a provisional report as final](page-hid-provisional.md) | wrong | mended | `a provisional report is shown as such until it is settled` |
| [Replacing `^` or `$` wrote between CR and LF](pattern-split-line-ends.md) | wrong | mended | `replacing the pattern %s splits no line end` |
| [The preview left out lines such as `[14:00]: Calm`](preview-hid-log-lines.md) | wrong | mended | `a line of a log is not taken for the definition of a link` |
| [`state` gave an older edit's reach for the last one's](reach-after-a-recall.md) | wrong | mended | `a_recall_of_an_older_edit_leaves_the_reach_of_the_last` |
| [Refused text was handed back garbled](refused-text-garbled.md) | wrong | mended | `refused_text_is_kept_as_its_author_last_saw_it` |
| [A revocation that was answered 503 was carried out later](rejected-motion-took-effect.md) | wrong | mended | `a_motion_that_may_have_left_is_never_called_rejected` |
| [A word that an input method had only opened again was left beside its result](reopened-word-left-beside-its-result.md) | wrong | mended | `so is one that ends at once, even a word that was only opened again: %j, %j` |
| [A report told of the revocation of an earlier laptop with the same name](report-told-a-namesakes-story.md) | wrong | mended | `a report does not tell of the revocation of an earlier laptop with the same name` |
| [Search left documents and phrases out in silence](search-left-things-out.md) | wrong | mended | `every_match_is_counted` |
| [An open tab sent its typing to another peer that had taken the address](typing-went-to-another-peer.md) | wrong | mended | `typing is not sent to another peer that has taken the address` |
| [A document that was watched but not open was called fresh while a paste was on its way](watched-but-not-open-called-fresh.md) | wrong | mended | `a_document_that_is_watched_but_not_open_is_not_fresh_while_a_paste_is_on_its_way` |
| [The last columns of a wide table were not on the paper](wide-table-cut-off-on-paper.md) | wrong | mended | `a table of a month's days fits on paper` |
| [Text vanished, and deleted text came back, while another's edit was withdrawn](withdrawn-text-vanishes.md) | wrong | mended | `a_shipmates_edits_stay_in_sight_while_they_are_withdrawn` |
| [Four announcements on the local network made a peer forget where its shipmate was](announcements-push-out-a-shipmate.md) | security | mended | `one_host_s_announcements_push_out_no_other_s` |
| [Every user could read the base of a private file](base-of-a-private-file.md) | security | mended | `a_base_is_as_private_as_its_file` |
| [Strangers that had left were probed for most of an hour, and that stopped the edits of a site](departed-strangers-are-probed.md) | security | mended | `strangers_that_have_left_are_sent_next_to_nothing_and_lose_their_links` |
| [A revoked or retired key came back as an operator, through a ship that had not heard](expelled-key-takes-over.md) | security | mended | `an_expelled_key_never_returns_whoever_relays_its_ledger` |
| [An expired ticket worked again when a clock was put back, and wrote an entry at each knock](expired-ticket-lives-on.md) | security | mended | `a_ticket_expires_by_either_clock_and_stays_dead` |
| [Any link could sign the browser out](link-signed-the-browser-out.md) | security | mended | `a link with a bad token signs nobody out` |
| [Revoke on the page could hit a member of the thief's choice](page-revoked-by-name.md) | security | mended | `the page names a member by its key, which no renaming changes` |
| [After a folder had been copied, other users could read the password of a proxy](proxy-password-after-a-copy.md) | security | mended | `a_start_makes_the_settings_private_again_for_the_sake_of_a_proxy_s_password` |
| [An operator whose roster was old revoked the wrong laptop, and was told of success](revocation-by-an-old-roster.md) | security | mended | `an_operator_with_an_old_roster_is_not_told_that_the_wrong_laptop_is_revoked` |
| [A stranger that never acknowledged made a peer keep every packet that it was sent](stranger-fills-the-memory.md) | security | mended | `a_stranger_that_keeps_talking_and_acknowledges_nothing_is_forgotten` |
| [The reason for a retirement could command the terminal of whoever read it](text-commands-the-terminal.md) | security | mended | `nobody_s_text_commands_the_terminal` |
| [A thief escaped `revoke` by changing the name or the site of the laptop, or turned it on another](thief-escapes-by-renaming.md) | security | mended | `a_thief_who_renames_the_laptop_escapes_no_revocation_and_turns_none_on_another` |
| [The secret of a ticket lay on the disk of every voter](ticket-in-a-voters-log.md) | security | mended | `no_entry_holds_the_secret_of_a_ticket` |
| [One damaged pointer in a table without parity made every start ask for 4 GiB](damaged-pointer-asked-for-four-gib.md) | crash | mended | `no_damaged_pointer_has_redb_ask_for_more_than_the_file_has` |
| [The page was blank in a browser that stores nothing](denied-storage-blanked-the-page.md) | crash | mended | `where a browser stores nothing, the page works, and says that its tab must stay open` |
| [One WebSocket message took a gigabyte](one-message-took-a-gigabyte.md) | crash | mended | `a_message_takes_little_more_memory_than_its_size` |
| [`run` exited if the key and its spare could not be read for a moment](unreadable-key-ended-the-process.md) | crash | mended | `a_start_waits_for_a_key_that_cannot_be_read_and_neither_can_its_spare` |
| [A command waited for ever, or called a busy peer an impostor](command-waited-for-ever.md) | hang | mended | `a_port_that_says_nothing_is_given_up` |
| [A document full of control characters froze the tab](control-characters-froze-the-editor.md) | hang | mended | `a document of %s opens, and takes a log entry` |
| [With a cut full of holes, catching up stops the sender](delta-over-holes-is-quadratic.md) | hang | mended | `a_fingerprint_of_a_version_full_of_holes_is_not_quadratic` |
| [`import` took quadratic time on lines that repeat](diff-of-repeating-lines.md) | hang | mended | `a_million_readings_that_repeat_are_all_found_again` |
| [A fork went unnamed, and the peers of one side lost each other](fork-not-named.md) | hang | mended | `two_sides_that_have_removed_each_other_both_name_the_fork` |
| [One long line froze the editor](long-line-froze-the-editor.md) | hang | mended | `a document of %s opens, and takes a log entry` |
| [One edit with many patches on a long line froze every tab that had it open](many-patches-froze-the-editor.md) | hang | mended | `ten thousand changes to one long line of emoji are shown` |
| [With no council in reach, a returned peer can fail to show others' edits](old-copies-miss-their-refresh.md) | hang | mended | `a_large_old_copy_shows_the_last_edit_of_a_burst` |
| [No patch could be placed in a large, busy document, and `import` tried for ever](patches-to-a-large-busy-document.md) | hang | mended | `a_document_that_is_larger_than_the_budget_takes_patches_to_what_was_just_read` |
| [A document could freeze the tab of whoever previewed it](quotes-froze-the-preview.md) | hang | mended | `a text that takes the parser minutes is previewed all the same, and its boxes tick their own lines` |
| [A restored voter that restarts makes a council of copies wait for an operator](restarted-copy-waits-for-an-operator.md) | hang | mended | `copies_go_on_by_a_newer_ledger_though_one_restarts_after_taking_it` |
| [A retired laptop keeps its removed shipmates from returning](retired-laptop-locks-its-crew-out.md) | hang | mended | `a_laptop_that_is_retired_in_mid_return_does_not_keep_its_shipmate_out` |
| [An unreadable last sector of the parity stopped a peer for good](unreadable-parity-stopped-a-peer.md) | hang | mended | `a_parity_that_cannot_be_read_is_made_anew_in_whole_pages` |
| [A day's stubs would have filled every peer's memory](a-days-stubs-filled-the-memory.md) | promise | mended | `memory_does_not_grow_with_the_stubs_of_others_and_none_is_missed` |
| [The check from outside sent away a member that had just been removed](absentee-was-no-member.md) | promise | mended | none: it is a fault of the check, in `rigs/promises/src/faults/absence.rs` |
| [`append` dropped its input in silence when it was stopped](append-dropped-its-input.md) | promise | mended | `an_append_that_is_stopped_saves_what_it_has_read_or_prints_it` |
| [Claims that never competed lock a shipmate out for hours](claims-in-batches-lock-a-mate-out.md) | promise | mended | `claims_on_different_ids_do_not_lengthen_a_lock_out` |
| [A failed save of the contacts was not tried again](contacts-were-not-saved-again.md) | promise | mended | `contacts_that_could_not_be_saved_are_saved_later` |
| [One damaged sector made a lone voter take its data for a copy](damaged-birthmark.md) | promise | mended | `a_damaged_birthmark_or_format_makes_no_copy_but_a_deleted_birthmark_does` |
| [Settings that were left empty stopped the peer, and overwrote their spare](emptied-settings-replaced-their-spare.md) | promise | mended | `a_file_that_is_left_empty_is_put_back_and_a_mistake_does_not_replace_its_spare` |
| [The advice for a fork could leave a fleet with no operator](fork-advice-left-no-operator.md) | promise | mended | `the_advice_for_a_fork_keeps_an_operator` |
| [Nobody named a fork if the restored founder had forgotten a member with a longer ledger](fork-with-a-longer-stranger-not-named.md) | promise | mended | `a_member_with_the_longer_ledger_names_the_fork_when_a_founder_that_has_forgotten_it_goes_on_alone` |
| [`give-up` emptied a document of over 8 MiB, and then could not put its text back](give-up-of-a-large-document.md) | promise | mended | `a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read` |
| [A member in good standing was re-anchored because 48 hours ran out](good-standing-reanchored.md) | promise | mended | `a_member_in_good_standing_is_not_reanchored_however_long_it_is_away` |
| [The page said that an edit on one disk would survive anything](held-by-everyone-on-one-disk.md) | promise | mended | `an edit that only one laptop has is not said to be held by everyone` |
| [An `init` or `join` that was cut short could neither be run again nor its peer started](interrupted-init-could-not-be-repeated.md) | promise | mended | `a_peer_that_was_left_unfinished_cannot_run_and_can_be_made_again` |
| [The manual gave an edit that changes nothing the wrong length](length-of-an-empty-edit.md) | promise | mended | `an_edit_that_changes_nothing_uses_one_id` |
| [The page did not announce a new or corrected report](new-report-not-announced.md) | promise | mended | `a report is announced though there are no more than have been read` |
| [The policy removed more than a quarter of the fleet](policy-removes-over-a-quarter.md) | promise | mended | `a_return_makes_no_room_for_the_policy_to_remove_another` |
| [A read error that passed undid an edit of the settings, or brought back an old token](read-error-undid-an-edit-of-the-settings.md) | promise | mended | `a_read_error_does_not_undo_an_edit` |
| [The policy counted time in which every voter slept](sleep-counts-as-silence.md) | promise | mended | `time_in_which_all_voters_slept_is_no_silence` |
| [An expelled laptop showed an epoch with its reason left blank](withheld-epoch-shown-as-true.md) | promise | mended | `a_retired_laptop_shows_no_epoch_whose_reason_is_withheld` |
| [A cut was written off while a member that held it was away](write-off-went-by-an-old-word.md) | promise | mended | `a_cut_is_not_given_up_on_the_old_word_of_a_member_that_has_got_it_since` |

Four failing [fuzz seeds](../runs-of-the-simulator.md#after-the-fixes-since-0d7b917) are not yet traced, and so have no file.
