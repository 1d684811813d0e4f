# Checks that were made strict again

[The reader's list](since-b400a554.md) names what had become weaker.

| Check | Now |
|---|---|
| A restart under Wine | It no longer waits for the killed peer's port. `make test-release` has not been run since. |
| A search that a choice of folders overtakes | It may miss only a document whose own folder that choice leaves out. `test_a_search_may_miss_only_what_is_dropped_meanwhile` fails with the old rule. |

## Causes of failing by chance

| Test | Change |
|---|---|
| Process tests | A run holds its block of loopback addresses by a socket. Before, two runs could draw the same block from their process ids. |
| Browser tests | A worker holds each of its ports by listening on a twin port. Before, two runs shared one range. |
| `typing.test.ts` | In `make test` it starts from seed 1, with the same 50 runs. `make fuzz-page` draws a fresh seed. |
