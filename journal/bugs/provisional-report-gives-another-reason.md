# A provisional report said `moved`, for a reason that the judge denies

- Class: wrong
- State: open
- Found by: the check from outside, seed 785401361 with folders, at f3032c91
- Test: none

**How it showed.** As `reports-true`. A laptop of the crew that adds and drops folders reported three edits, in three documents, as provisionally `moved` by `footing-gone`. The judge found no ground for that in the record.
The one that was followed up ended as `moved` by `neighbour-gone`, which passed. Nothing was lost.

**Cause.** Not traced. The fault may be the product's or the judge's.
