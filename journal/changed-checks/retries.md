# Checks that changed with the last seeds, and with retries after a write-off

- **`Fleet::verdict`** waits, once the fleet is at rest, until no peer in good standing holds back its list, for 240 s at most. Before, it [failed a wait that the manual promises](../bugs/listed-document-cannot-be-read.md).
  A peer that still refuses a read then fails as before, and so does one that lists and refuses a read. No other fleet is run for longer.
- **`Fleet::retry`**, if the peer has read of a write-off that has the edit's ids, and shows none of its text,
  also takes `MaybeWrittenOff` or `Damaged` for an answer, where it demanded ["saved", which could be false](../bugs/write-off-went-unreported.md). Every other retry is judged as before.
- **The two `known_issue_the_retry_of_an_edit_that_was_written_off_…`** are one ordinary test with the same assertion. It also has an insert, a delete, a recall and a restart, and demands that some history loses the edit.
- **`known_issue_a_backup_brings_back_an_unanswered_edit_that_was_retried_since`** shares its histories with a new test of a keystroke. Its assertions are the same.
- **The replays of seeds 483949052, 689342123 and 689343365** gave way to scripts, each of which fails at 14b8a757 as its seed does.

## Verdicts of an independent reader

1. **`Fleet::verdict`: the old check was wrong, and the new one is as strict but for one thing.** The manual promises that wait, and 240 s is the peer's own. Seed 689342123 fails at 14b8a757 and passes at 2eaeb763.
   But the wait is not tied to an old disk, and counts from rest and not from the last meeting. A sound peer that held back its list for three minutes would now pass.
2. **`Fleet::retry`: the old check was wrong for a lost edit, and the new one is looser than that needs.** A write-off's ids are of all documents, kept or not, and a delete never has text.
   So it excuses the refusal of any delete among them, also in a document that lost nothing. One script holds that case, and the fuzzer does not.
   It also excuses [the refusal of a kept delete](../bugs/retry-of-a-kept-delete-is-refused.md), which the old check rightly failed, and `Damaged` from a peer that is not damaged. It still takes "saved" for a lost edit, so only the scripts would see the bug return.
   Beside it, `retry_forgotten` asks nothing about any edit among those ids, which [hides a double](../bugs/write-off-elsewhere-doubles-a-retry.md).
3. **The two tests of a written-off retry: stricter.** The assertion is the same, and there are more requests and a demand that some history loses the edit. Any refusal passes, as before.
4. **The backup's test: as strict.** Same histories, same three assertions.
5. **The three seeds: as strict.** All three expected a failure. 689342123 and 689343365 fail at 14b8a757 and pass at 2eaeb763. 483949052 still fails, as its journal file says, but on the ids of a later retry:
   its script asserts the unreported double, and not that answer. The scripts were read, and not run.

## The page's old draft

- **`turnDown` in `session.test.ts`** shares its owner with a new test. **Verdict of a reader who did not write it:** as strict, since no step or assertion has changed.
- **`old_draft_is_refused_for_ever`** shares its steps with `old_draft_brings_back_deleted_typing`. Its own steps and its assertion are the same, and it still fails before its fix.
  **Verdict of a reader who did not write it:** as strict, by reading. With `isDeleted` off, the steps, their order, the waits and the assertion are the old ones. Only the paste's random text is drawn earlier.

## Tightened since

- **`Fleet::verdict`** waits only for a peer whose disk was restored, emptied or damaged.
- **`Fleet::retry`** takes `MaybeWrittenOff` only beside a listed loss that may be in that document, and `Damaged` only if the document cannot be read.
- **`retry_forgotten`** asks nothing about an edit among a write-off's ids only if none of its text stands.
- **`write_off_elsewhere_doubles_a_retry`** and **`carrier_outlives_a_ship_that_removed_the_shore`** have left `open.txt`, and must now hold. Their steps and assertions are unchanged.

**The verdict of a reader who wrote none of the three checks: each is stricter.** Each only adds a condition to an excuse, so nothing passes that failed before.
From 1386758129 on, 2,000 plain seeds, 500 of backups and 150 voyages pass. 160 of the plain ones have a write-off, but none refuses a retry as in doubt, so only scripts reach that excuse.
They still excuse three things: the wait of a peer that was harmed at any time in the run, "saved" for a lost edit, and [the retry of a forgotten edit with no text](../bugs/write-off-elsewhere-doubles-a-retry.md), which takes effect again.
`Fleet::retry` would fail a right refusal once its loss is dismissed, since the doubt outlasts that. The fuzzer dismisses none.
