# Checks that changed with the fixes for old disks and retries

An independent reader's verdicts.

- **0e5669e, `is_at_rest`.** With a peer away and under half of the voters unharmed, nobody had to be confirmed. That was wider than the new rule needs. Now a sound disk is not
  excused if any peer is confirmed, and 2,000 fresh seeds pass. It is still weaker than at 0d7b917, where a stale neighbour's word counted: that was the bug.
- **8a2dbbb and 5e10c77, `retry_forgotten`.** Stricter, since no retry at all followed a lost disk or damage. Three gaps remain. An edit that was never answered is not sent again
  after harm. Nor is one that would take effect twice, so only a scripted test sees `doubled`. And damage to any one peer's stubs excuses a missing stub on all,
  if the peer owns up. No id is used for two edits, which hid [a loss](../bugs/another-edit-passed-for-a-retry.md).
- **8a2dbbb, `MaybeSavedBefore`** passes wherever `BaseTooOld` did. To a client that is the same refusal with a warning. Only a scripted test checks that a sound peer gives none.
- **8a2dbbb, `a_lone_voter_gets_its_document_from_a_removed_ship…`** now waits until a read is answered. The first answer must still be the whole text, so it is as strict
  about that. It no longer demands an answer at once, which is [a recorded cost](../bugs/old-disk-passed-for-current.md).
- **8f14dd9** only keeps `give_up_retries` for the voyages. **91689d8:** the peer compiles with each planted patch. The planted bugs were not run.

A second reader found dff2326 stricter: it only takes an excuse away, from a sound disk while any peer is confirmed.

A third reader's verdicts, by reading:

- **f02194c, `leaders`** takes the version of the newest claim for a change's last, and not the one that was issued last. As strict. The two differ only when a peer issues under an older claim afterwards,
  as in seed 255, and that version is withdrawn wherever the newer claim is read.
- **2d923c4, `fleet.issues`** also has the re-issues of a poll that crashed after its commit had landed. As strict: it adds only what a start has found on the disk. They are listed
  at that start, which is the first moment at which anyone could see them.
- **8fe870b, `restore_council`** [brings back a copy that is away](../bugs/fuzzer-restores-an-absent-copy.md) if that is the peer that asks. No demand is changed. It takes out a history
  that the manual forbids, so no mode of the fuzzer now restores a council beside a live one out of reach. Scripted tests and the cases of a fork do.
- **99d64eb and 6ec3781** turn known issues into tests that must pass, with more timings for the twins. Stricter. But `retry_forgotten` went on excusing an append of one character, which now leaves a stub. It no longer does.

A fourth reader's verdicts:

- **Every mode of the fuzzer** fails a seed in which a peer takes itself for reverted. `--backups` counts the peers' rare paths for that. Stricter.
- **`random_lives_lose_no_text_and_end_alike`** lets the keystrokes with which a life ended before its snapshot stand twice, which is [the cost of losing none](../bugs/two-lives-lost-the-keystrokes-they-shared.md).
  Laxer, and wider than that cost: it also excused keystrokes that a cut had. The old demand cannot stay, since a keystroke before the snapshot looks just like one that both lives typed, and to keep it once loses a saved edit.
  So that demand is now an expected failure of its own. The reader also narrowed both of the test's excuses to what no cut had at the snapshot, with the same seeds. That change has had no reader.
- **`a_retry_that_came_before_its_first_try_was_back_ends_up_once_unless_it_was_edited`** went with [what it tested](../bugs/undoing-a-double-lost-both-copies.md).
  Rightly: what it demanded lost text. Its successor demands that none is lost, and another test that the double is reported. The README lists the double.
- **The stories' judge** tags a breach of F2 as `only-lost-disks-had-it` if every peer that had shown the text has since lost its disk. It is still a breach. As strict: nothing excuses that tag.
- **`fuzz --backups`** begins a tenth of its fleets without newcomers by putting the voters back to before a ship's return. Its demands are the same. Stricter, and the other seeds keep their histories.

A fifth reader, by reading: that narrowing is stricter. It only adds a condition to the excuse, and the seeds and the demand that nothing is lost are as they were.

`an_old_disk_lists_and_exports_the_rest_if_its_neighbour_cannot_send_one_document` now shares its set-up with a known issue. A sixth reader, by reading 054a6470: as strict.
Its steps and assertions are the same, the added step is skipped for it, and the shore runs until it ends. Only the camp, which was stopped already, is dropped sooner.
