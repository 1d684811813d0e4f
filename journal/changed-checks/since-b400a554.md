# Changed checks from b400a554 to 3bc69b57

By a reader who wrote none of them, nor any of the product. The tests' changes in 3c93cea0, eb82940c and d05a66b0 were read too. No scenario or limit has changed.
Only the judge was also tried. The other verdicts come from reading, and no seed was replayed.

## Weaker

| Check | Was the old one wrong? | What now passes |
|---|---|---|
| Under Wine, a restart waits for its port (eb82940c) | Not shown. That Wine's server held the port is a guess. | A Windows build that cannot start straight after a kill. [The manual](../../docs/install.md#what-has-been-tried) now mentions it. |
| [`unchecked` after a base was pieced together](storms-with-folders.md) | Yes: such a base can lack more markers. | A needless `unchecked` there. The checker takes the peer's own word that its base is such a one. |
| [The only voter's lost disk](storms-with-folders.md) | It drew a storm that the council's limits exclude. But the peer that waits for good is real. | That storm is no longer drawn. It is [an open bug](../bugs/no-disk-has-the-newest-ledger.md). |
| [A report's text after a write-off](spent-logs.md) | Yes, where the edit was compacted: no disk of its author has the deleted characters. | Their absence also where it was not compacted. Live text, later deletes and the report itself are still owed. R3 now admits it. |
| [What a write-off kept of a bare root](../bugs/root-without-its-segments-passed-for-a-base.md) (a64fd9fa) | No. The check is unchanged, and had caught a false claim. The peer now claims less, and reports a loss. | Deleted text that comes back because only the lost segments had its delete, as in that seed. The checker takes the peer's word that a root is bare. Three new tests demand exact texts. |
| [A search that a choice of folders overtakes](one-judge.md) | Yes: it demanded a document that had been dropped meanwhile. | A miss during any partial choice, which is a little more than was needed. |

One change is the product's, and weakens F7 with no change to a check. If the same last pages of both logs are zeroed, and a power cut undoes the tally, [up to 15 commits](../what-a-commit-asks-of-the-disk.md#the-padded-commit) go unreported, where it was one.
That takes three faults at once, and loses nothing that was kept before. The list and [the limits](../../docs/operating.md#limits-of-disks) now say so.

## As strict, or stricter

| Check | Verdict |
|---|---|
| [One judge in place of two](one-judge.md) | **As strict**, but where that file shows an old rule to have been wrong. At first it was not: it let a plain delete be `moved`, asked no reports of a member whose last request went unanswered, and took an unrelated notice for any swap. Its driver also deleted `running.json` before a start. All four were mended and checked again. `rigs` has **not** become smaller, as [the journal](../one-judge.md) says. |
| Steady typing (3c93cea0) | The old test was wrong: its pauses grew. The demand and the limit are the same. |
| Work that threads share (d05a66b0, bca67e85) | The same demands. |
| [A head that is lost, and receipts that are](spent-logs.md) | The old ones refused a true answer. Each passes just that one more. |
| The end of `absent`, in [both](storms-with-folders.md) [steps](spent-logs.md) | The old one was wrong. Only the verdict from before passes, and only once the edit is no longer undone. |
| [The founding cut, `changed-sides`, retries after a lost cut, passing orders](spent-logs.md) | Stricter. The test that was timed anew keeps its old set-up as a second one. |
| [Documents that were given up, an unread write-off, a refused newcomer](storms-with-folders.md) | The old ones blamed a peer that did as the manual says. |
| [A typist's sync, and logs that are written over](own-changes-and-reused-logs.md) | As strict or stricter. |
| Kept histories for each rule's need (d5cb72fd) | As strict. A history must still fail without the rule and pass with it, or else the search runs as before. |
| The seals' random test | It exempts only `Swap`, which is a new kind. Every other pending seal must still be intact. |
| `Fleet::seat`, and `rigs/cases` on the one driver | No demand has changed. |
| The silent site's test, shared coders in half of the seeds, the order in which the stories' relay reads | Accepted. L3 keeps its 3%. |

## The list of promises

I8, for sticks, is new, and no story tries it. No sentence was reworded. T3, R3, F1, F7, L2 and K1 now name the exceptions that the manual admits.
