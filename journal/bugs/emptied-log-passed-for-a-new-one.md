# A log that was emptied with its copy lost saved edits, with no report

- Class: lost
- State: partly mended
- Found by: an independent tester of the core, on real peers
- Cases: `older_log_is_emptied_in_a_flush`
- Test: `an_older_log_that_is_cut_short_with_its_copy_in_the_middle_of_a_flush_is_a_loss` in `crates/protocol/src/store/tests/damage.rs`

**How it showed.** A peer was killed during a flush, and its older log and the copy of that were cut to nothing, as a check of the file system may leave them. It started with no loss, and `confirmed`.
A document was gone, and a later commit was shown (F7). With both files deleted, the loss was reported.

**Cause.** A start applied the newer log whatever it had found in the older. Nothing said how long that had been.

**Fix.** Each frame says how much of its log was synced before it, which for the first was always nothing. That one now says it of the log before. If less is found, a commit is lost, and the later ones are salvaged.

**What is left.** The newest log and its copy, both emptied or both cut at the end of a frame. The logs and the table are then, byte for byte, as the peer left them earlier.
`known_issue_the_newest_log_and_its_copy_are_emptied_unseen` shows it. `birthmark.latest` could name the newest commit, for a start to compare. There was no time to try that.

**Cost.** None. A frame is as long as it was.

**Independent reading.** No false loss was reported in 202 kills, emulated power cuts, full disks and failing syncs of a real peer under load, 106 of them aimed just after it had changed logs. Nor after 63 power cuts beneath a real ext4. Nothing was found.
