# Changed checks, from bbfb2024 on

By a reader who wrote none of the product. Each difference was read, with its author's reasons. No fault was planted.

## Made before d8b544b4

| Check | Verdict |
|---|---|
| A revoked peer is held only to the write-offs that it has read of (0c7bf031). | **Rightly weaker.** It is told nothing after its revocation, which a new test pins. Another shows that it still reports a write-off that it has read of. A retired peer is held to all. |
| The archive's test lets a cut that rests on a lost addition come out right (dcee5f44). | **Rightly weaker.** A cut must still be exact or damaged, the earlier ones exact, and at least one damaged. The old form demanded an error where the answer was right. |
| A refused preview asks for `NoPreview`, and not `WholeBase` (d8b544b4). | **As strict about the text**, which it now checks after a second preview too. It no longer shows that refusals end in a request for the whole base: it ignores the second result. |
| The page's random test finds a peer's number in digits 4 to 7 of an id (99ab5b2d). | **As strict.** That is where `StreamId::grouped` puts it. |
| The tests of segments allow previews again (2068f631). | **Stricter.** |

## Made since

| Check | Verdict |
|---|---|
| [A dying peer's disk is read, for `reach`](fuzzer-judged-too-soon.md). | **As strict**, by its description: only what a power cut would leave is credited. |
| A storm reads again if the revision has moved. | **As strict** about the edit. The text of the first read is no longer judged. |
| The operator waits for empty disks to get a ledger. A voyage waits for the expelled to hear. | **Rightly weaker in time**: each has a wait of its own more. What is demanded in the end is the same. |
| Notices are read anew after each start. | **As strict.** |
| A carrier that still shows a spoilt edit owes no report of a loss. | **Rightly weaker.** It is asked again at each verdict, so one that lets the text go in silence still fails. Authors are not excused. |
| A peer may not lose what a watcher was told. | **Stricter**, and half of what [the last reading](syncs-and-folders.md#wrongly-weaker) asked for. |
| [A report that is made a second time may lack purged text](a-report-made-twice.md). | **Rightly weaker.** It needs both damage to that very edit's records and a write-off that covers it. No disk of its author has the rest. |
| [A history that was read across a hole is not judged](history-of-a-holed-journal.md). | **As strict.** `Engine::look` does glance again before it hands over any finding. |
| The conversion's test of footings. | **Stricter.** It demands the true footing, from a journal and from stranded changes. |
| Two known issues have become ordinary tests. | **Stricter.** |
| [`reach` with folders, `are_sure_to_link`, and a power cut at the answer](syncs-and-folders.md#since-this-reading). | **Stricter**, as the last reading asked. Scenarios still credit a partial peer's whole version. |
| The operator calls on full peers only if status says so. | **Stricter** about the advice, and it allows a second wait. |
| A report in a dropped folder, after a write-off. | **Stricter** while the folder is away. One that the judge first sees masked is left to the checks at the end, which is **a little weaker**. |
| The bounds of `aged-quick` and `no-checkpoints-quick`. | New, and set after measuring, at over twice what was seen. They catch a return of the old growth, and no slow drift. |

## Made by this reader

[A second reader](#a-second-reading) has judged these.

| Check | Change |
|---|---|
| T7, and the list's head | A peer that has chosen folders is promised only those. The judge demands exactly those of it, and all of any other. |
| The stories' judge | `not-held` passes only while that folder is not chosen, and `read-only` only on a reader. A camp may deny that it shows its own edit from a drop until it next serves that document: that was added after a run had failed on it. A change of order that only a bystander showed has its own tag, and is still a breach. |
| The case `snapshot_with_memory` | Its fork had no thread for the log, and so could save nothing. It now copies every thread. Its demand is the same. |
| The outside check, only with `--folders` | A camp's search need not find what its list lacks. Delivery within one side of a partition is demanded only of full peers. A camp's `shown: false` is not recorded unless it serves the document: that was added after four runs had failed on it. |

### A second reading

By a reader who wrote none of it, from the differences in 701416d2 and 224108b2. No fault was planted.

| Check | Verdict |
|---|---|
| T7, and the list's head | **Weaker but right**, and the new wording is agreed. A full peer is held to the same as before, and a camp now also fails by serving too much. |
| `not-held` and `read-only` | **As strict.** Each is excused by the record of what was chosen or invited, and not by the peer's word. |
| A camp denies that it shows its own edit, in both checks | **Weaker but right.** `shown` means that a read would have the edit, and [the other answer was a bug](../bugs/shown-in-a-folder-that-is-not-held.md). The excuse ends once a read is served. |
| A bystander's tag | **As strict.** Only the breach's name changes. |
| `snapshot_with_memory` | **As strict.** Only the way of copying the process changes. |
| A camp's search | **Weaker but right.** It goes by the camp's own list, so a document that both wrongly leave out passes in mid-run. At rest, every camp must list all. |
| Delivery within one side | **Wrongly weaker**, in runs with `--folders`. The three camps are left out even while they hold every folder. Two of them are in the crew of three, so the demand on a crew that is cut off asks one peer whether it shows its own edit. A camp that gets nothing until the partition ends passes it. Demand delivery of each camp that has held the edit's folder throughout the wait. Runs without folders are as before. |
| **Not listed:** with `--folders`, reports under `/names` are dropped before they are judged, and a camp is seldom the operator. | **Weaker but right.** The record has no edit for a rename, and a camp cannot restore the council. But this check would miss a false report of a rename. |
| **Not listed:** S3's admitted exception now names a partial peer's copy, and C4 cites the first README. | **As strict.** Both stay breaches. |
