# Checks that changed with the last seeds, and with retries after a write-off

- **`Fleet::verdict`** waits, once the fleet is at rest, until no peer in good standing holds back its list, for 240 s at most. Before, it [failed a wait that the manual promises](../bugs/listed-document-cannot-be-read.md).
  A peer that still refuses a read then fails as before, and so does one that lists and refuses a read. No other fleet is run for longer.
- **`Fleet::retry`**, if the peer has read of a write-off that has the edit's ids, and shows none of its text,
  also takes `MaybeWrittenOff` or `Damaged` for an answer, where it demanded ["saved", which could be false](../bugs/write-off-went-unreported.md). Every other retry is judged as before.
- **The two `known_issue_the_retry_of_an_edit_that_was_written_off_…`** are one ordinary test with the same assertion. It also has an insert, a delete, a recall and a restart, and demands that some history loses the edit.
- **`known_issue_a_backup_brings_back_an_unanswered_edit_that_was_retried_since`** shares its histories with a new test of a keystroke. Its assertions are the same.
- **The replays of seeds 483949052, 689342123 and 689343365** gave way to scripts, each of which fails at 14b8a757 as its seed does.
