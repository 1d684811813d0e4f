# Changed checks: forks and restored councils

| Commit | What changed | Verdict |
|---|---|---|
| 5267cf7 | The two `one_laptops_backup_*` cases restore the council after putting the fleet back. | Needed, since copies now wait, but **weaker**: the restoration's epoch tells the histories apart by itself. Their story now also runs with no restoration, in `one_laptops_newer_backup_takes_no_edit_away_and_is_named_whichever_ledger_is_longer`. It loses the edit without the random terms and the test of the cut. |
| 4c99c9a | `lost_council.rs` stops the ship before it is retired. | As strict. A retired peer that keeps calling is now named on purpose, which `forks.rs` tests, and the story also asserts that stopping alone does not end the wait. |
| d7d953d | The fuzzer's clone may have equal settings, and others write while its original sleeps. | Stricter. A clone still never votes, and has no clients. |
| d7d953d | What a clone holds counts as having arrived at its original, for `reach`. | A little weaker while a clone runs, and rightly so: the edit is on a disk with that key. The clone ran only at rest before, so no edit that was judged then is excused now. |
| d7d953d | The lab's contacts are the newest roster's, not all that were ever met, and a backup can put them back. | As strict, and nearer to the daemon, which replaces them by `as_of`. |
