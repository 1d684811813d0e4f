# With the new syncs, 600 peers on one disk did not clean up in time

- Class: promise
- State: mended
- Found by: a run of `peak-short`
- Cases: none
- Test: `driftline-lab run scenarios/peak-short.toml --mode real` (32 cores, 60 GB of disk); `a_usual_flush_writes_little_parity` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** It is the cost of [syncing the log's copy](damage-passed-for-a-torn-write.md) and of [keeping parity true](parity-was-stale-in-a-flush.md). On 32 cores and one disk, in turns:

| | `save_p99`, ms | `delay_p99`, s | Bytes an edit | Processor, s | Verdict |
|---|---|---|---|---|---|
| Before, 77aa5ab | 77, 34, 15 | 2.1, 2.7, 2.0 | 3.61, 3.55, 3.53 | 3,672, 3,326, 3,314 | passes |
| After, 2085b42 | 233, 190, 225 | 3.0, 2.7, 3.0 | 3.74, 3.69, 3.73 | 4,074, 4,051, 3,987 | markers are left at the end, in all three |

**Cause.** When the load ends, each peer compacts every document, and writes 100 MB. Each 2 MB of that was a round, which wrote all of the parity twice: 31 MB more, in 190 syncs, where there had been 3 MB in 44.

**Fix.** A round takes 12 MB, which is a usual flush. In turns again, with the scenario unchanged:

| | `save_p99`, ms | `delay_p99`, s | Largest peer, MiB | Processor, s | Verdict |
|---|---|---|---|---|---|
| Before, 23eaa1c | 315, 252, 276 | 3.2, 2.9, 3.0 | 84, 80, 78 | 4,679, 4,322, 4,485 | markers are left at the end, in all three |
| After | 229, 237, 288 | 3.0, 2.8, 3.2 | 91, 90, 95 | 4,082, 3,920, 4,275 | passes, in all three |

**Cost.** Up to 10 MB more memory during a flush. `save_p99` stays high where 600 peers share a disk, since each commit has two syncs. It is an aim, and no gate.

**Independent reading.** The larger round of parity, by reading only: a round still leaves out just the pages that are about to be written. It can hold 12 MiB of them in memory, where it held 2.
