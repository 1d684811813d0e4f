# Changed checks from 697a7129 to 2bb82ab5

By an independent reader, who wrote none of these changes. All verdicts come from reading: nothing was built or run. [The remedies](#remedies-applied) came later.

## What is stored, or carried in a parcel

Nothing that version 0.11.0 wrote is read differently.

| Part | Verdict |
|---|---|
| The slot of pending seals | **One addition, with no new format number:** a line `+` says that seals are held. Old slots have none, and load as before. Version 0.11.0 would skip the line and publish the seals, or drop them on a copied disk, as it does all pending ones. |
| The range coder for changes | Changed, under wire format 21. It reaches the disk only in a large change that has partly arrived. That is resumed by its hash, so one from before an upgrade begins again. |
| Journals, segments, summaries and manifests | The same bytes. Summaries are now read with their checksum alone, and no check of their structure. |
| Parcels | The same. They carry plain records, and none of the messages that have changed. |
| The ledger | The same records. Its signed hash covers the same bytes in the same order, so old certificates hold. |
| Seals' lines and notes | The same format. A mark may now leave out the runs that other disputes name. |
| The logs' pages | The same, though written in runs. |

## Weaker

No limit or seed of a scenario has changed. Each of these covered less than it had.

| Check | Declared? | What now passes | Remedy |
|---|---|---|---|
| `a_commit_is_taken_back_whichever_of_its_writes_or_syncs_fails` | No. Its text is the same, but `Twins::write_run` now calls the fault's hook for every page before it writes any. | A commit that is wrongly taken back after only some pages of a run were written, as on a disk that fills. | In tests, when the hook fails at page `n`, write the first `n` pages of the run and then return the error. |
| `a_rival_is_left_alone_for_just_as_long_as_its_changes_keep_coming` | No. It moved to `recovery/rivals.rs`. | It compares the times itself, where it counted the documents that were claimed. So it passes if `Scope::leave_to` never waits, or waits for good. The look at 100 s is gone too. | Move it to `recovery/scope.rs`. At each of the four old looks call `follow` and then `leave_to`, and demand `[0, 0, 0, 1]` ready documents. |
| `a_stranded_document_does_not_wait_behind_the_backlog_for_its_markers` | [Yes](a-preview-that-saved-nothing.md) | A document with one long delete that waits behind the backlog. That is the very case whose handling has changed. | Run both set-ups through `assert_comes_home_first`, and demand a preview only of the scraps. |
| `a_claim_does_not_foresee_a_move`, for two tests | [Yes](a-claim-on-admission.md) | The added early delete alone satisfies `has_passed`. The ten timed moments may all leave the passage in place, and then only the general promises are checked. | Where the passage has not moved, demand the whole text, and that no report says `moved`. |
| `only_many_seals_get_a_stream_of_their_own` | [Yes](a-lone-ship-writes-lines-for-many-seals.md). The new set-up is sound. | Many held seals of words that go into the text's stream when they are released. | Add a case that holds the seals of 45 separate passages, and demands two streams after `heal`. |

## Remedies applied

Three are applied as written. Two made a demand that the docs contradict, and have another in its place. All five pass, and the product is unchanged. None was tried against a planted fault.

| Check | Now |
|---|---|
| The commit that is taken back | As written: `drive::before_run` writes the pages before the one that fails. |
| The rival that is left alone | As written. What it demanded of ids that have come stays in `recovery/rivals.rs`, as a test of its own. |
| The stranded document | As written. |
| The move that a claim does not foresee | It demands the whole text. But "no report says `moved`" failed at all ten moments, [rightly](../../docs/protocol.md#reports): the deleted fog is the ice's anchor and the hail's footing. So it demands just those two reports, as `neighbour-gone` and `footing-gone`. The passage does stay in place at all ten. |
| The held seals | "Two streams" failed, with one. The limit counts changes to seals, as docs/protocol.md says, and held seals are released together. That stream is there to spare gaps, so `many_held_seals_leave_one_gap_in_their_text` demands that all 45 are published after `heal`, and leave one gap in the text's ids. |

## As strict, or stricter

| Check | Verdict |
|---|---|
| The five other [set-ups that relied on a slow claim](a-claim-on-admission.md), and `old-copies.toml` | Their demands stand. `retract_a_claim` is stricter, and two other tests still reach a denied claim. The scenario also runs a minute longer, which leaves 80 s after the dark time, where it left 72 s. |
| The model of re-issues, and the check of outcomes | Each still demands one exact answer. An insert that stands before its footing has changed sides, so the old `exact` was false. |
| `an_edit_that_precedes_its_anchor_has_moved_though_its_first_character_is_deleted` | The same demands. The thief ashore has a new test, which demands the right order and `exact`. |
| `a_delete_is_unchecked_if_cleanup_passes_its_author_again_before_that_has_caught_up` | It only waits for its own premise. |
| `queues_keep_one_copy_of_passages_and_of_keystrokes_in_a_row_and_count_them_each` | Not declared: it has a new workload, and its limits went from 600,000 and 30,000 bytes to 300,000 and 60,000. It has ten times the entries, still fails if passages are not shared, and now also demands that two queues share one copy. |
| The tests of awaited edits, ragged claims, a silent link, a seal's shape, the plan, the ledger and the council | Not declared, but only moved, extended or fitted to new signatures. Their numbers are the same. |
| The simulator's processor and typists, and the liar's patch | Work takes time only where a scenario gives a `speed`. The patch plants the same faults. |
