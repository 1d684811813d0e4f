# While two copies of one folder run, cleanup waits

- Class: hang
- State: open
- Found by: the fix of [a copy that acknowledged for its original](copy-acknowledged-for-its-original.md), as its cost
- Cases: none
- Test: `known_issue_cleanup_goes_on_while_two_copies_of_a_folder_run` in `rigs/lab/tests/simulated/administration.rs`, which is expected to fail

**Cause.** A member has one row, and neither copy can promise that the other has seen a checkpoint. Nothing has been built.
To take either one's word is [the bug that this wait ended](copy-acknowledged-for-its-original.md). A row for each folder would need a new ledger record, and the row of a copy that is then deleted would hold cleanup up until an operator removed it.
