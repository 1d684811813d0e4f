# Checks that changed with the last seeds of the run at 4dcb0fb

- **`Record::lose_disk`** takes `read` and `at_stake` from the backup. Before, `read` stayed that of the replaced disk until the next poll, and `at_stake` was emptied.
  - A backup that is ahead of the disk that it replaces no longer owes reports of all text that was given up in between, [which it may never have had](../bugs/checker-took-a-later-backup-for-a-reading.md). It owes them for the text that it had itself when it read of that.
  - That is stricter for every other backup, which owed nothing for a give-up or write-off that it had read of.

**Verdict of a reader who did not write it: as strict, but for the one false demand.** An empty disk still owes nothing. A backup that is behind now also answers for a give-up that it reads of in its first poll.
One that is ahead owes what its own disk owed, and is excused only for text that was void before that disk got its ids. `read` also dates edits and retries, where the backup's is the true value.
In `has_read` it bears only on returns, which a lost disk clears.
