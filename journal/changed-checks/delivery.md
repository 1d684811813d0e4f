# Changed checks: transfers, links and cleanup

| Commit | What changed | Verdict |
|---|---|---|
| f4a36c51 | The fuzzer also aims damage at kept bases, and follows a count's new name. | Stricter. |
| f4a36c51, 2c6405e4, 23bc9050, acd45665, c0f19f01 | Cases left `open.txt`. | Stricter: each must hold now, and none was changed. |
| 2c6405e4 | The fuzzer cuts a transfer short in either direction, up to three times, with restarts at either end and removals. | Stricter. It now counts the draw even if nothing was under way, so look at the other counts: of 2,000 fresh seeds, 112 resumed a base, 17 a change, and 17 sent a delta past a purge. |
| 2c6405e4 | The text's random fleet also sends deltas to a copy that a purge has passed. | Stricter: the same demands, on more. |
| 0791927e, 381f66e8 | `wire-long-chain.toml` and `wire-honest-garbage.toml`. | Comments only. The second now has a test that reads its count. |
| c0f19f01 | The network's test fleet can forbid a dial. | As strict: it forbids none unless a test asks. |
| eb477483 | The test of the policy bounds the number of answers. | Stricter. |
| bfce0ed9 | The expected failure after a steep failover became a test, at 20 moments in 2.5 s where it had tried up to 200 in 5 s. | The limit is the same, and the old code failed at over a quarter of the moments. All 200 were run once, and pass. They take twenty minutes of a core, so the 20 stay. |

## Runs at the reading

| What | Program | Result |
|---|---|---|
| `rigs/cases/run delivery` | 9b56c233 | 24 hold. The three that need [a proof of admission](../bugs/no-proof-of-admission.md) are broken, as expected. |
| The story `policy`, 30 runs from 944771350 | 9b56c233 | All pass, with 60,157 saved edits. |
| The cases of `make test-networks` | With the fix to the policy | All 25 hold. |
| 2,000 fuzz seeds from 987618036 | With the fix to the policy | 987618546 fails, as it does on 9b56c233: a peer does not announce a removal. It was not traced. |
| 2,000 fuzz seeds from 70607160 | With all the fixes of this reading | All pass. |
| `rigs/cases/run delivery` | The same | As above. |
| The stories `policy`, `short_contacts` and `newcomer`, six runs each from 798269737 | The same | The first two pass. `newcomer` fails each time, for want of that proof. |
| `peak-short.toml`, simulated, one run | The same | It passes, with a `delay_p99` of 2.1 s and 4.30 bytes an edit. |
| 264 steps of one peer's wall clock, of up to a day either way, most with packets waiting in its socket | a4e62543 | It never stopped listening, and all texts agreed. Nor did it in six runs in which every packet looked stale. |
