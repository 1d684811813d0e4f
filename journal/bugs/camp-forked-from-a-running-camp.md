# A camp that restored the council forked from another camp in reach

- Class: hang
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `camps_with_unlike_folders_and_checkpoints_exchange_each_folder_over_few_links` in `rigs/lab/tests/simulated/camps.rs`

**How it showed.** The only full peer was lost. An operator's camp restored the council, and forked from a running camp that was one checkpoint ahead.

**Cause.** [Camps did not link](two-camps-exchange-nothing.md), so the operator's never read the newer ledger.

**Fix.** The side links between camps carry the ledger, even if the two share no folder. The tester's script no longer forks.
