# Changed checks: reports

| Commit | What changed | Verdict |
|---|---|---|
| d0c1ac4 | `carried_edits_are_called_exact` also takes `unchecked`. | As strict about `exact`. It takes `unchecked` only where the mate came first and cleanup ran. The other order must still be definite. |
| e93188f | The judge from outside knows `unchecked`, and wants a reason. | A new outcome. Its reasons are wide (any lost disk of the author, any delete once cleanup has moved). The simulator's checker is the narrow one. |
| 058fd55 | The simulator's checker lost three excuses for `exact`, and refutes a needless `unchecked`. | Stricter. |
| 058fd55 | Six tests expect `unchecked` for `exact`. | As strict: each still wants one outcome. Five are of a laptop that is out for good, and one of markers that cleanup took. |
| 058fd55 | A crew's follower is `moved`, and one `exact` is final where it was provisional. | As strict. Both are what the fixes set out to do. |
| 058fd55 | `an_authors_own_delete_moves_nothing_…` lost its assertion that there is no report yet. | **Weaker.** It now asserts the report that there is at that point. |
| f381999 | Cleanup must wait 100 hours, where it had to go on after 48. | As strict, for the new rule. The rest of the test is kept. |
| 62e9e62 | The fuzzer lets the follower of a moved anchor be `moved`, and refutes an expelled peer's `exact`. | Stricter on `exact`. **Weaker** on `moved`: it does not ask when the anchor moved, and takes any anchor whose author cannot report. That hid [moved-after-the-move](../bugs/moved-after-the-move.md). Made strict since: see below. |
| 9ee8ce2 | The same in the judge from outside, for an anchor whose author lost its disk or was expelled. | The old rule was wrong: in the record that failed, all three edits hung on the text of a laptop that lost its disk and was retired, so no report could say that it moved. But it is **weaker** than it need be, since it does not ask whether that anchor was ever issued again. Made strict since: see below. |
| 350d894 | The `exact` of a peer that is kept away is not refuted until it is back. | As strict as at 0d7b917, which judged only members. It also skips that peer's final reports, but those cannot change, and are judged once it is back. It excuses no `moved`. |
| 61a0e07 | The voyages in the tests tolerate `APART`, and a retired laptop's provisional `refused`. | A new check, so nothing is weaker. But it passes any `APART`, whatever the cause. That bug has a test that is expected to fail. The refusal is a stated limit. |

Of 3,000 fresh fuzz seeds one failed, 3315601425 at 037bdfb, with an `unchecked` "though cleanup waited for it". That rule is unchanged, and [the program now keeps it](../bugs/checker-refutes-a-true-unchecked.md).

## Later changes, as their author sees them

| What changed | Why it is as strict |
|---|---|
| The fuzzer takes a follower's `moved` only if a change that it hangs on was issued again after it was typed, and had a reason to move. If a refresh had shown that move already, the passage must have lost more text since. | Stricter: before, any neighbour that was called `moved` would do. Now it is the change with the reason that must be called so. One in between may be `exact`, if its own author had seen the move. |
| The provisional `exact` of the peer that is kept away does not refute a follower's `moved`. | The rule above must hold, and the same edit is judged again when that peer is back. |
| The judge from outside wants a reason of an anchor whose author cannot report. | Stricter. It still cannot ask when an anchor moved. |
| It no longer lets an edit leave a peer's text because that gets a report, unless the peer is retired or revoked. | Stricter. |
| The checker excuses another's delete beside an `exact` only if that peer is of the same site, or one of the two has moved. | Stricter. |
| It takes `unchecked`, with no id, from a disk that replaced the one on which the edit was saved. | A new reason: that disk cannot know the first version. |
| It takes `refused` for an edit in no cut whose document was given up. It no longer takes a loss of kind `edit` or `text` on a sound disk for a give-up. | A new reason, and stricter on losses. |
| It asks for each withdrawn change whether it is still shown, and not for each run of ids. | [The old check was wrong](../bugs/checker-sees-renamed-text-vanish.md). Any change that is not shown fails as before. |
| Two tests that were expected to fail now want `moved`, and one `exact`. | Each wants one outcome. |

## The verdicts of a reader who wrote none of those

| Commit | Verdict |
|---|---|
| d54cdc6 | As strict. It takes out only whole changes that are shown, and asks of the rest what it asked before. |
| 251c019 | Stricter, but for the provisional `exact` of the peer that is kept away. That excuse is needed, and lapses: each storm is judged again with that peer back. |
| d363928 | **Weaker.** It took any `exact` between a follower and its leader, and never asked whether that one's author had been shown the move. So it no longer caught a follower that was wrongly `exact`. Tightened: see below. |
| f02194c | As strict. The newest claim's version is the one that lives. |
| 51391b7 | Stricter in both rules. Every anchor that it now follows had passed outright. |
| 6c4a68e | As strict. The record is read in order, and a reason to move that holds at one moment holds at each later one. |
| ac57f29 | A new reason for `unchecked`, and a narrow one: a lost disk, an edit that this disk does not remember, and no id. The two seeds that it took out are scripts now. |
| 5e2a426 | Stricter. |

## The verdicts of a later reader, who wrote none of these

| Commit | What changed | Verdict |
|---|---|---|
| 5aae263 | The edit between a follower and its leader may be `exact` only if it was typed on an old copy, or did not follow that leader. | Stricter: it only adds a condition to the old rule. Fuzz seed 5750024 failed at 23ddf2f on a follower that kept its anchor and is `moved`, and is said to pass at 9b56c23. It was not traced to the end. |
| b1e15cf | The checker takes a loss of kind `undeleted` only after a write-off, and only for characters whose delete is void. | A new kind, so nothing is weaker. But the second rule was skipped where nothing of the document was void, which is where every such loss is false. It is not now. Nothing demands such a loss where one is due. |
| ee9cb48 | The stories' judge allows the restoration of a lone voter that has restarted with a member out of reach. | The old rule was wrong, and this is as strict elsewhere. On real peers such a voter, with a sound disk and another member in contact, decided nothing in 120 s and named `restore-council`. The rule goes by the record's starts and links. |
| cd72dd9 | The storm damages two holders of a cut, and `is_untold` excuses the missing report of [an edit that another's write-off moved](../bugs/move-at-a-write-off-is-not-told-to-its-author.md). | The fault is new. The excuse was **weaker**: it held in every storm, and any `unknown` loss would do, in any document. It is gone, but see below. |

## The verdicts of a last reader, who wrote none of these

| Commit | What changed | Verdict |
|---|---|---|
| 6a8e0f8 | In place of `is_untold`, a damaged author owes no report of an edit that only another's write-off has put back, if no text of it is left. | Narrower, but for one thing: it no longer wanted an `unknown` loss of that author. That condition is back, word for word. It is still an excuse, for [what is left of that bug](../bugs/move-at-a-write-off-is-not-told-to-its-author.md), and it counts a delete that was itself written off. |
| 6a8e0f8 | Its `unchecked` of such an edit may lack the characters that were deleted. | **Weaker** than the rule that every report has the whole text, but only for reports that were not made before, whose text no disk has. Order and all other characters are still checked. |
| 85837c9 | The fuzzer's clients retry across a give-up, if they were answered and the receipt is unharmed. | Stricter. A request that got no answer is still not sent across one. |
| 6a8e0f8, fdffa09 | Two tests that were expected to fail now want the outcome, and all promises kept. | Stricter. The remainders of both bugs had lost their tests, and have new ones. |

Another reader's verdict on a5047fc6, which put that condition back, by reading: stricter. The new line can only make a report owed, and is the exact opposite of the old demand for a loss.
As before, an `unknown` loss in any document will do.
