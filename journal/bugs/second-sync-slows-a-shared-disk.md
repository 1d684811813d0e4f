# With a second sync in each commit, 600 peers on one disk do not clean up in time

- Class: promise
- State: open
- Cases: none
- Test: `driftline-lab run scenarios/peak-short.toml --mode real`, which is expected to fail

**How it showed.** It is the cost of [syncing the log's copy](damage-passed-for-a-torn-write.md) and of [keeping parity true](parity-was-stale-in-a-flush.md). On 32 cores and one disk, in turns:

| | `save_p99`, ms | `delay_p99`, s | Bytes an edit | Processor, s | Verdict |
|---|---|---|---|---|---|
| Before, 77aa5ab | 77, 34, 15 | 2.1, 2.7, 2.0 | 3.61, 3.55, 3.53 | 3,672, 3,326, 3,314 | passes |
| After, 2085b42 | 233, 190, 225 | 3.0, 2.7, 3.0 | 3.74, 3.69, 3.73 | 4,074, 4,051, 3,987 | markers are left at the end, in all three |

**Cause.** A commit takes two syncs for one, and a flush six for four. Most likely the one disk that all 600 share cannot keep up, so that cleanup is late. That is not traced.

**Tried.** Nothing yet. The fixes stay, since saved edits were lost without them, and the scenario is unchanged.
