# With stubs for retries, an edit in a busy fleet costs over four bytes

- Class: promise
- State: open
- Found by: a run of `peak-short`
- Cases: none
- Test: `driftline-lab run scenarios/peak-short.toml --mode sim`, which passes, and is expected to miss its goal for `bytes_per_edit`

**How it showed.** That run gives 3.49 bytes at 0d7b917, 4.21 at 35244fc, and 4.29 since a stub also hashes its edit. Its gate is 8, and its goal 4.

**Cause.** It is mostly the cost of [knowing a retry after a lost disk](retry-doubled-after-a-lost-disk.md). An edit without `base` that is more than a keystroke leaves a stub, as the lab's pastes, appends and range deletes do.

**Tried.** Stubs are packed, and keystrokes leave none. The fix stays, since edits were doubled without it.
