# A log that was emptied with its copy lost saved edits, with no report

- Class: lost
- State: mended
- Found by: an independent tester of the core, on real peers
- Cases: `older_log_is_emptied_in_a_flush`, `newest_log_is_emptied`
- Test: `an_emptied_log_loses_nothing_and_with_its_copy_is_a_loss_until_the_next_commit` in `crates/node/src/disk/tests/damage.rs`, and `an_older_log_that_is_cut_short_with_its_copy_in_the_middle_of_a_flush_is_a_loss` in `crates/protocol/src/store/tests/damage.rs`

**How it showed.** A peer was killed during a flush, and its older log and the copy of that were cut to nothing, as a check of the file system may leave them. It started with no loss, and `confirmed`.
A document was gone, and a later commit was shown (F7). With both files deleted, the loss was reported.

**Cause.** A start applied the newer log whatever it had found in the older. Nothing said how long that had been.

**Fix.** Each frame says how much of its log was synced before it, which for the first was always nothing. That one now says it of the log before. If less is found, a commit is lost, and the later ones are salvaged.

That left the newest log and its copy, both emptied or both cut at the end of a frame: the files were then, byte for byte, as the peer had left them earlier.
With [paged logs](../one-wait-for-a-save.md), even an empty log has two pages, and they say how long it is. So files that are emptied or cut short are a reported loss.

**Cost.** None. A frame is as long as it was.

**Independent reading.** No false loss was reported in 202 kills, emulated power cuts, full disks and failing syncs of a real peer under load, 106 of them aimed just after it had changed logs. Nor after 63 power cuts beneath a real ext4. Nothing was found.
