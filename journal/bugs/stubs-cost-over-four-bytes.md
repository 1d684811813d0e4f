# With stubs for retries, an edit in a busy fleet costs over four bytes

- Class: promise
- State: open
- Cases: none
- Test: `driftline-lab run scenarios/peak-short.toml --mode sim`, which passes, and is expected to miss its goal for `bytes_per_edit`

**How it showed.** At 35244fc that run gives 4.21 bytes, where 0d7b917 gave about 3.6. Its gate is 8, and its goal 4. Since then a stub has grown by a byte, which should add about 0.04.

**Cause.** It is mostly the cost of [knowing a retry after a lost disk](retry-doubled-after-a-lost-disk.md). An edit without `base` that is more than a keystroke leaves a stub, as the lab's pastes, appends and range deletes do.

**Tried.** Stubs are packed, and keystrokes leave none. The fix stays, since edits were doubled without it.
