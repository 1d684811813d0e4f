# Checks that changed with the last seeds of the run at 4dcb0fb

No independent reader has given a verdict yet.

- **`Record::lose_disk`** takes `read` and `at_stake` from the backup. Before, `read` stayed that of the replaced disk until the next poll, and `at_stake` was emptied.
  - A backup that is ahead of the disk that it replaces no longer owes reports of all text that was given up in between, [which it may never have had](../bugs/checker-took-a-later-backup-for-a-reading.md). It owes them for the text that it had itself when it read of that.
  - That is stricter for every other backup, which owed nothing for a give-up or write-off that it had read of.
