# Changed checks: everything from 0d7b917 to 14b8a757

By a reader who wrote none of it. The whole difference was read for the lab's checker, fleet and host, the fuzzer, `rigs/promises`, the other rigs and the `Makefile`.
Of the tests, each place was read where a line had gone or changed. `rigs/stories` and the cases were compared with their originals, and each changed case has a verdict already. New tests and new cases were not read.
Nothing was built, and only one scenario was run.

No scenario file or gate has changed, and two are new. No test has become ignored. The frozen list of promises is the same, and so are the claims of its 30 stories.

## Weaker than at 0d7b917

[A later reader](since-the-first-release.md) says which are strict again.

| Check | How | What would restore it |
|---|---|---|
| `two_voters_that_lose_what_they_had_cut_go_on_and_clean_up` | At 12 kbit/s it settles for 30 minutes, not 15. [That was changed after it had failed.](signing.md) | The old 15 minutes. At 14b8a757 its own seed passes with those, and so do 2, 3, 4 and 6. Seed 5 is still catching up. |
| `lines_that_are_in_already_are_not_doubled` | Its two claims are [expected failures](files.md). `import` doubles those lines, with a warning. | Nothing: the old rule dropped entries. |
| The simulated disk | Edits that come during a sync share a commit. [Four tests had failed](disks.md), and passed after this. | Nothing should: real peers were measured, and do that. |
| `Fleet::is_at_rest` | With a member away and most voters harmed or absent, [nobody need be confirmed](old-disks.md). | Nothing: the old demand was met only by a bug. |
| Reports, in the lab and from outside | `unchecked` is taken, with no further reason, from a peer that is damaged or is no member. From outside, any lost disk will do. In the lab, a lost disk lets every stable delete count as missed. The old checks took no such answer, but took an `exact` that nobody had checked. | Ask that the harm took the markers, or the receipt, of that very edit. |
| Reports, in the lab | A damaged author may owe no report, or one with less text, of an edit that a write-off has put back (`left_by_a_write_off`). This hides [a bug](../bugs/move-at-a-write-off-is-not-told-to-its-author.md). | Its fix. |
| Reports, in scenarios on real processes | A member's edit that was issued again needs no report if it kept its place (`is_a_bystanders`), since [that report is now quiet](crews.md). | A way for the lab to read quiet reports. The simulator does. |
| `moved`, in the fuzzer and from outside | It is taken for an edit that [followed a moved anchor](reports.md). | Nothing: that is now the right answer. |
| Two tests of a first read | `another_format_is_named_and_left_alone` and `a_lone_voter_gets_its_document_from_a_removed_ship…` wait for an answer. | Nothing: a copy must catch up first. |

The project's copy of the stories' judge also [allows one more restoration](reports.md) than the frozen one.

## New checks that step round an open bug

None is weaker than at 0d7b917, which sent no retry after any harm. But a clean run says nothing of these.

- `retry_forgotten` sends no retry of an edit that a write-off touches, and `damage_the_only_holder` drops the holders' retries. So no seed shows [a lost edit's retry that is answered "saved"](../bugs/write-off-went-unreported.md). No earlier verdict names this.
- It also sends none that was never answered, or that [would take effect twice](../bugs/retry-doubled-after-a-lost-disk.md).
- The voyages compare no document of which either peer has a preview, which hides [shipmates that write apart](../bugs/shipmates-write-apart-on-a-preview.md). They retry no unanswered edit.
  They hold an edit to the order that its author saw, so they seldom see [a change of sides on a third peer](../bugs/concurrent-edits-change-sides.md).
- `fuzz --backups` allows a named fork in any fleet with a newcomer, a second disaster or a restore that leaves no trace. That is wider than [the known bug](../bugs/old-disks-decided.md), whose newcomer is out of reach. It does not look for doubled text.
- A case in `open.txt` passes whether it holds or is broken, and by whichever assertion. The run's last line counts those that hold.

## Changes that had no verdict

| Commit | What changed | Verdict |
|---|---|---|
| a8531083 | The check from outside keeps away only a peer that every voter lists as a member. | As strict: cleanup need not wait for one that is removed. If a voter does not answer, that run has no absence. |
| e93188fc | The stories' judge refutes a needless `unchecked`. | Stricter than the frozen one. |
| 5e10c775, cd72dd9b | The two gaps in retries, above. | As strict as 0d7b917, but they hide a bug. |
| 058fd559 | `has_read` takes cleanup to have passed any peer that has ever lost a disk. | Wider than it need be: see `unchecked`, above. |
| 983a01c0 | Damage owes no loss for an edit that was then given up. A write-off keeps what its base's cut had. | As strict: the first needs a give-up, which has its own check, and the second makes less void. |
| 42f18fea | The test of a part of a diff demands whole lines. | As strict: it names every step, and old text still stays until the new is in. |
| 0fdaac32 | The page's test expects refused passages in the order of the text, not of their typing. | As strict: one exact list, with the same passages. |
| 311fbc37 | The decoders' fuzzer gives `birthmark` a checksum. | As strict: without one, its input would no longer reach the decoder. |
| 16eb5a35, 48aebafb, a726b174, e625d492, 67a18e61, 488f5e53 | New tests of the fuzzer, a way to fill a disk, and new fields in motions. | No demand has changed. |
| Various | Tests follow new arguments and fields, share a set-up, or draw their addresses from a larger range. | As strict: the same values are asserted. |
