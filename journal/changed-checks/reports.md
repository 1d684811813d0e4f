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
| 62e9e62 | The fuzzer lets the follower of a moved anchor be `moved`, and refutes an expelled peer's `exact`. | Stricter on `exact`. **Weaker** on `moved`: it does not ask when the anchor moved, and takes any anchor whose author cannot report. That hides [moved-after-the-move](../bugs/moved-after-the-move.md), which has its own test. Not made strict again. |
| 9ee8ce2 | The same in the judge from outside, for an anchor whose author lost its disk or was expelled. | The old rule was wrong: in the record that failed, all three edits hung on the text of a laptop that lost its disk and was retired, so no report could say that it moved. But it is **weaker** than it need be, since it does not ask whether that anchor was ever issued again. Not made strict again. |
| 350d894 | The `exact` of a peer that is kept away is not refuted until it is back. | As strict as at 0d7b917, which judged only members. It also skips that peer's final reports, but those cannot change, and are judged once it is back. It excuses no `moved`. |
| 61a0e07 | The voyages in the tests tolerate `APART`, and a retired laptop's provisional `refused`. | A new check, so nothing is weaker. But it passes any `APART`, whatever the cause. That bug has a test that is expected to fail. The refusal is a stated limit. |

Of 3,000 fresh fuzz seeds one failed, 3315601425 at 037bdfb, with an `unchecked` "though cleanup waited for it". By its trace the report is true, and that new rule is too strict.
The peer acknowledged a cut that had its own side's delete of the anchor, but not yet the edit. So cleanup took the marker before the last look. The rule is unchanged.
