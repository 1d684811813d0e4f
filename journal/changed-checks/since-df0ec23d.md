# Changed checks from df0ec23d to 286ce816

By a reader who wrote none of them, nor any of the product. The verdicts are model-labelled. The work up to aa76d6c7 and up to 10f5f885 was read too, before it was merged.
The judge's own tests were run, and so were 304 seeds of crossings, at f1b03049. All else comes from reading.

## Wrongly weaker

| Check | What now passes | The strict form |
|---|---|---|
| Crossings. No other file here names this change. | Half of the seeds now draw further edits, and then skip rules 2, 4 and 6. So a lost change, a needless conflict or a missing side can pass there. The kept seeds 7002202 and 7005421 are among them, and no longer play the stories that failed. With 10f5f885, a metered seed whose change arrives passes unjudged. | Play each seed as before, and again with the new draws. Demand that some are held back: 8 of the first 300 were. |
| [`busy` under overload](busy-under-overload.md) | Any number of refusals, in `headroom`, `headroom-steps` and both `overload` scenarios. Refused edits do not count in `all_p99`, so a fleet can seem to hold a rate by refusing it. | A least number of `saved` edits in each. A rate is held only if nothing was refused at it. |

Since this reading, each seed of crossings is played both ways, and `headroom` and `headroom-steps` allow no `busy` again. The two `overload` scenarios still have no least number of saved edits.

## Weaker, with a reason

| Check | Was the old one wrong? | What now passes |
|---|---|---|
| [A thin link's 30 B/s](signatures-have-their-own-figure.md) | No. It is the cost of a fix. | 80 B/s in all, of which 50 are signatures and evidence. All else keeps its 30. |
| [Deleting a colleague's lone line](deleting-a-colleagues-lone-line.md) | Yes: it demanded a guess. | A conflict where that delete was meant. The old input had been dropped, and is back with an exact result. |
| [F2 in the stories](stories-that-blamed-sound-peers.md) | Yes: it demanded text that no disk had. | A `confirmed` answer without that text. At first it also excused a backup or a damaged disk that might have it. That was mended and read again. |
| [Later holders, and a reader's delete](later-holders.md) | Yes, for the new design. | Stranded text that is typed again in a wrong place, since the checker counts characters. Directed tests demand exact texts. Before aa76d6c7 any text may move, and the ship's loss in `emptying.rs` may have any tail. That commit mends both. |
| [Reports after an erasure](reports-after-an-erasure.md) | It demanded the secret. R3 [is weaker](../weakened-promises.md). | A report without deleted characters. The excuse also covers a refused order, and a delete after the erasure, which is more than is needed. |
| [A compaction that tells nothing new](history-oracle.md) | No. It is the cost of a fix. | Lost versions, if a crash takes that note. The voyage's test now writes the note, so no directed test has its old input. |
| [A wipe after a fast clock](history-oracle.md) | Yes: the second that it named could begin before the good work. It failed so once, and now waits a second. | By the code, a wipe within the second of the step can print a time from before the step. A restore to that takes out good work. The step of 50 s had been replaced, and is back. |
| [A clock that is set back](history-oracle.md) | Yes: the peer reads it every 10 s. | No answer for 10 s more, or for a time whose note of the clock is lost. |
| Two cases of `undo.test.ts` (286ce816) | No. Both were new since df0ec23d, and that part of their fix was undone. | An undo that changes a number to which a colleague has added a digit. A digit after it is an expected failure. One before it has no test left. |
| The seals' random test | No, but fresh seeds could fail it by chance. | A fault outside its 5,000 fixed seeds. Within them no word may be missed, where one in 200 could. |

## The six checks [that had become weaker](since-b400a554.md)

| Check | Is it [strict again](made-strict-again.md)? |
|---|---|
| A restart under Wine | Yes, as written. By that account it has not been run since. |
| `unchecked` after a base was pieced together | Yes. The copy must lack both the character and its marker. |
| The only voter's lost disk | Yes, and more is drawn than at b400a554. Its bug is open, and has an expected failure. |
| A report's text after a write-off | Yes. A sound author is excused only if its disk had compacted the edit. A damaged one is excused as at b400a554. |
| A bare root | Yes. The disk must show that damage took the list. Deleted text can still come back there, which is the product's fault. |
| A search that a choice of folders overtakes | Yes. Its test passes. |

## As strict, or stricter

| Check | Verdict |
|---|---|
| [Random days](random-days-excuse-less.md), [history's oracle](history-oracle.md) | Stricter. Both lose the wide excuses that [the last reading](since-0275cf87.md) named. The days' seeds now play other stories. |
| [The doubt on a refusal, and an `emptied` loss](made-strict-again.md) | Stricter, even with the exception for a newcomer that was removed before it held anything. |
| [R5, T1, the token, retries and arrivals](stories-that-blamed-sound-peers.md), [a guest's search](searches-of-a-guest.md), [a name that is written again](later-holders.md), [an empty `change`](made-strict-again.md#causes-of-failing-by-chance) | The old ones blamed a sound peer. Each passes just that case more. |
| [The anchor of a re-issue](anchor-of-a-reissue.md), [a slow return](restart-beside-a-slow-return.md), [a lost head](later-holders.md) | The old ones demanded a bug. The new ones are as exact. |
| [Liars that are operators](liars-that-are-operators.md), [a claim that was queued twice](a-claim-that-was-queued-twice.md), [`PutBackOnce`](later-holders.md), [a script's first version](history-oracle.md), two taps in the trash, the lab's socket | Only the set-up has changed. The claim's test was not tried against its old fault. |
| Four expected failures of forged ledgers | `signatures.rs` has each forgery, which must be refused, and believed once the rule is dropped. |
| Scattered letters in three times their text | The limit is the same, but it measures the packed form. A new test demands that of a simulated peer at rest. A document in use can take more. |
| Other expected failures that are now plain tests | They keep their demands, or add to them. |
| The layers of the protocol | They gain `retyped`. No other module has moved. |

## The list of promises

S3, T3 and A1 each lose an exception. C4 and N2 name other sources. R3 keeps its words, which an erasure now breaks.

What changed afterwards is in [the next reading](since-286ce816.md).
