# Over one garbled real merge in 100 shows no conflict

- Class: wrong
- State: open
- Found by: `rigs/merges.py` and `rigs/import_merges.py`, on merges that nothing was tuned on
- Cases: none
- Test: none

[The journal](../proof-for-conflicts.md) has the counts. About 98 in 100 are marked, and only 9 of 14 by `import` in the smallest set.

The story `corrections` also failed twice on a very busy machine, and neither is traced. Seed 973756934 did not come to rest, and 973756939 showed a garbled word before its conflict.
