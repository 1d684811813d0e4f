# With stubs for retries, an edit in a busy fleet costs over four bytes

- Class: promise
- State: mended
- Found by: a run of `peak-short`
- Cases: none
- Test: `driftline-lab run scenarios/peak-short.toml --mode sim`

**How it showed.** That run gives 3.49 bytes at 0d7b917, 4.21 at 35244fc, and 4.29 since a stub also hashes its edit. Its gate is 8, and its goal 4.

**Cause.** It is mostly the cost of [knowing a retry after a lost disk](retry-doubled-after-a-lost-disk.md). An edit without `base` that is more than a keystroke leaves a stub, as the lab's pastes, appends and range deletes do.

**Tried.** Stubs are packed, and keystrokes leave none. The fix stays, since edits were doubled without it.

**Mended since.** [A known id never runs again](../a-known-id-never-runs-again.md), and an edit that names its run leaves no stub. The lab's typists name one, which changes the workload: `peak-short` gives 3.51 bytes. With `bare = true` it gives 12.88, since bare keystrokes now leave stubs too (simulated, one run each).
