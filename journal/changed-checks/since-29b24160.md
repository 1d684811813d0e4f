# Checks that have changed since 29b24160

## `mirror`

Each of these demanded that a save stand, with no conflict, where a second editor's would have left the same reads and bytes. [That was the loss](../who-made-a-save.md).

| Check | Change |
|---|---|
| `few_saves_of_a_careful_person_make_a_conflict` | Its editor and its `grep` are processes of their own. Three limits are now 20%, for what the fix costs: a writer who reopens the file (it was 5%, and measures 15.8%), the same beside `grep` (15%, 16.7%), and where reads cannot be seen (15%, 17.5%). |
| `without_inotify_a_rewording_stands_…`, `a_line_that_was_saved_twice_in_a_moment_can_be_corrected` | The text must still read as it was saved. The earlier wording must now be a conflict's side. |
| `either_wording_of_a_conflict_can_be_deleted_in_the_file` | Now `only_ones_own_wording_…`: the colleague's must stay. |
| `a_value_that_is_read_and_rewritten_again_and_again_…`, `…_one_that_an_open_editor_corrects_after_a_start` | The same for each of their saves that had got only a report. |
| The judge of the random days | Stricter: a report excuses nothing, and a line that became a side must stay one through every later save. |

## Old and damaged disks

| Check | Change |
|---|---|
| `the_first_seeds_pass` | Stricter: seed 578 may no longer fail. |
| `an_author_whose_receipt_has_expired_…` | Stricter: it demands a report with the edit's text, where a loss used to do. |
| The checker | Stricter: [no shown text goes in silence](../no-text-leaves-in-silence.md). |
| Two `known_issue_` tests, of a distant backlog and of a ledger that no disk has | Turned round. The second also demands that the two peers sync again. |

## Returns

| Check | Change |
|---|---|
| `an_edit_has_moved_if_it_followed_its_anchor_past_text_that_a_thief_aboard_had_hidden` | It demanded the turned order, with a report. [The order no longer turns](../bugs/a-reissued-insert-changed-sides-unreported.md), so `an_edit_comes_home_on_its_side_of_text_that_a_thief_aboard_has_hidden` demands the right one, and `exact`. |
| `an_edit_that_precedes_its_anchor_has_moved_though_its_first_character_is_deleted` | Likewise. It is now `an_edit_whose_first_character_is_deleted_stays_behind_an_anchor_that_a_thief_had_hidden`, and demands the right order and `exact`. With these two, no script is left for the rule that an edit before its anchor or footing has moved. |
| `check_reissue` in `crates/text/tests/text/histories.rs` | For the same reason, the one anchor that it allows may now be a marker that the crew has made. |
| `refuse_bases_for_an_hour` in `crates/protocol/src/peer/tests/replica.rs` | It waits out [the document's own pause](../bugs/refused-preview-silences-a-shipmate.md) too, with the same limits. It also demands that the link's pause stays under a minute, which was a known issue. |

## Conflicts

| Check | Change |
|---|---|
| `after_a_month_a_mark_comes_back_without_its_wordings` | It stopped all peers for 31 days, which moves only their clocks. That [may no longer delete](../bugs/wrong-clock-drops-the-sides-of-conflicts.md). A peer now runs for 31 shortened days, and the wordings must be gone as before. They must also outlast a clock that is a year ahead. |
| `Fleet::patch_from` | Stricter. It gave all patches on one base one id, so `a_typist_who_is_ahead_of_a_slow_peer_…` saved only its first key. |
| `known_issue_an_author_who_is_cut_off_at_its_last_key_…` | Turned round, and drawn for a shipmate and a laptop that is shut too. |
| `may_end` in `fuzz/corrections.rs` | An edit may also end a conflict by making it read exactly as a choice that was on offer. That is a side with the later edits applied, and the same as **Use this**. Seed 4400000259 failed for it, also at 29b24160. A word that nobody wrote must still be marked. |
| The model in `seals/tests/voyages.rs` | Its desks now know which seals have been delivered, as peers do. What it demands is unchanged. |

## People, and changed programs

| Check | Change |
|---|---|
| `the_site_is_served_by_https_across_restarts_until_that_is_turned_off` | Stricter: the redirection to HTTPS must keep the path. |
| `the_highest_clock_that_is_taken_stops_typing_only_until_the_next_checkpoint` | It showed the bug. `no_clock_that_is_taken_stops_typing_or_keeps_it_from_a_neighbour` replaces it, and demands that typing go on before the next checkpoint, and after it. |

## Attachments

| Check | Change |
|---|---|
| `Fleet::add` in the oracle | It takes a failed addition back, as the driver does. Without that, a tight disk left an addition pending for good, which no real peer does. Its demands are unchanged. |
| `Fleet::read_tables` there, and `a_new_file_has_no_other_looked_at_again` | The model now works out which rows were appended, since [the core does](../bugs/each-new-attachment-cost-more.md). Each short reading is still held against the long one. |

## Mail

`a_parcel_survives_a_mails_transfer_encoding` gave bodies in base64 and quoted-printable with no header that names the encoding. Those inputs are given up, since only a guess could decode them. `a_parcel_is_found_once_however_it_was_sent_and_saved` has both encodings with their headers.

[A second reading](since-29b24160-second-reading.md) found six of these changes weaker. [Its remedies are applied](remedies-of-two-readings.md).
