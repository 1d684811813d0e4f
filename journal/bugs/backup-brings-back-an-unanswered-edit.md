# A backup brings back an unanswered edit that has been retried since

- Class: wrong
- State: open
- Found by: the fuzzer, in seeds 1509525348, 2880106896 and 483949052
- Cases: none
- Test: `a_backup_that_brings_back_an_unanswered_edit_reports_both_copies_and_deletes_neither` in `rigs/lab/tests/simulated/retries.rs`. `known_issue_a_backup_brings_back_an_edit_that_was_sent_again` is expected to fail

**How it showed.** Only in the simulator. A peer crashed as it saved an edit, which was then in the log and not in its copy, and had no answer. The peer was backed up, and the log was damaged at that edit.
The retry was saved, with no warning. Later the backup was put back, and the text stood twice. In the test that is reported as `doubled`.
Seed 483949052 is the same history with a keystroke that names no `base`. That [leaves no stub](retry-doubled-after-a-lost-disk.md), so its double is not reported, and a later retry is answered with the first try's ids.
In seed 3861106117 the retry was refused, and the backup then brought back an edit that its client took for unsaved.

**Cause.** Damage to a commit that only one file has looks like a torn write, so the retry must take effect. The backup has the first try, and issues it again as it would any edit that the fleet lacks.

**Why no program can mend all of it.** There are three moments at which one could act.

1. *At the retry.* In one history the power cut came before the edit reached the disk. In the other it reached one file, which was backed up, and that sector was then zeroed. The disk has the same bytes in both, and nothing has left the peer.
   In the first the retry must take effect, so it does in the second. A warning would have to be given for every edit after every crash, and would then tell nothing.
2. *When the backup is back.* In one history the client retried, as above. In the other the disk was sound, the retry was answered from its receipt, and the disk was lost before the edit left. The backup is the same in both, and so is a shipmate that has heard of neither.
   In the second the backup has the only copy of a saved edit, and must deliver it. So it does in the first.
3. *Once both copies have met.* A colleague out of reach may have deleted either, and the peer sees the same whether or not one has. To take one out then [loses both](undoing-a-double-lost-both-copies.md).

**What is kept.** Nothing is lost. Unless it is of such a keystroke, the restored peer reports the double with its text, as a loss of kind `doubled`, and [the API's manual](../../docs/api.md#documents) says that a person deletes one copy.
Back up a peer after a clean stop, when no edit is unanswered. The fuzzer's checker has no excuse for such a history, and would fail it.

**Independent reading.** The proof holds where the restored peer reaches only those who have neither try. It does not cover the test's own history, in which its neighbour has the retry's stub and nobody else has the first try.

**Tried.** In that history the first try is dead, so it waits for a claim, and by then the neighbour's stubs have come. The attempt dropped a document's stranded changes at that moment, with their receipts and stubs,
if each was the peer's own, was the last of its stream, and had a namesake in a cut. It deleted nothing, so that a shipmate who had seen both copies would still carry the first. It was about 25 lines, and with it the test's 400 histories had no double.

It also lost a saved edit, with no report. A script appends under the id `daily` at sea, and is answered. The laptop is backed up, and goes back to an older disk. Two days later the script makes the same edit, which by the manual is a new one.
Then the backup is put back. The peer again has an undelivered edit whose namesake is ashore, and dropped it: `an_undelivered_edit_on_a_backup_stays_though_the_same_was_made_two_days_later` fails with the attempt, and passes without. So it was taken out, and was not fuzzed.

**What would be next.** The two histories differ only in the time between the tries. A stub does not carry that, and a running time does not compare across disks. Each stub would need a wall-clock date, and a wrong clock could then lose an edit.
A first try that is still alive would also have to be held back on every link, which was not built.

**Since then** the double is reported for every kind of request: [see how](../a-known-id-never-runs-again.md#what-no-program-can-mend). An edit that was called "not saved", and that its client did not send again under the same id, comes back with no report of a double.

**Only for edits that name a run?** Worked through, and not built. The stub of a resent edit has only a hash of its id, and a receipt does not say in which run it was made.
So the `daily` history above returns as soon as the later day's edit meets a restart and is sent again, and the dropped edit would be a saved one. It would be exact if stubs and receipts both named the run, which changes two stored shapes.
The proof does not cover the test's own history, so this is filed as open.
