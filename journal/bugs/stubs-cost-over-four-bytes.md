# With stubs for retries, an edit in a busy fleet costs over four bytes

- Class: promise
- State: partly mended
- Found by: a run of `peak-short`
- Cases: none
- Test: `known_issue_an_edit_that_names_no_run_costs_at_most_eight_bytes` in `rigs/lab/tests/simulated/scenarios.rs`, which is expected to fail

**How it showed.** That run gives 3.49 bytes at 0d7b917, 4.21 at 35244fc, and 4.29 since a stub also hashes its edit. Its gate is 8, and its goal 4.

**Cause.** It is mostly the cost of [knowing a retry after a lost disk](retry-doubled-after-a-lost-disk.md). An edit without `base` that is more than a keystroke leaves a stub, as the lab's pastes, appends and range deletes do.

**Tried.** Stubs are packed, and keystrokes leave none. The fix stays, since edits were doubled without it.

**Mended for edits that name their run.** [A known id never runs again](../a-known-id-never-runs-again.md), and an edit that names its run leaves no stub. The lab's typists name one, which changes the workload: `peak-short` gives 3.51 bytes. With `bare = true` it gives 12.88, since bare keystrokes now leave stubs too (simulated, one run each).

**Reopened.** That was called mended, though it changed the workload, and 12.88 is past the bound of 8. The same load on 21 sites gives 4.5 bytes with a run and 14.2 without (simulated, one run each), and both are now tests.
A stub is a byte and seven bytes of hash, which do not compress. Shorter hashes would take one edit for the retry of another, so we did not try that. Left to try: send stubs only to the peers from which their author would refill.

`after_a_long_cut` had been given edits with a base, to avoid their stubs. It has its first edits again, and both its tests pass.
