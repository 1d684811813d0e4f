# Checks that were made strict again

[The reader's list](since-b400a554.md) names what had become weaker.

| Check | Now |
|---|---|
| A restart under Wine | It no longer waits for the killed peer's port. `make test-release` has not been run since. |
| A search that a choice of folders overtakes | It may miss only a document whose own folder that choice leaves out. `test_a_search_may_miss_only_what_is_dropped_meanwhile` fails with the old rule. |
| `unchecked` after a base was pieced together | It passes only if the copy that the peer looked at has neither the character nor its marker. The peer's word about its base is no longer enough. |
| The only voter's lost disk | The storm in which damage has taken the heir's ledger is drawn again. [Its bug](../bugs/no-disk-has-the-newest-ledger.md) is open, so such a seed can fail. |
| A report's text after a write-off | It may lack deleted characters only if the author's disk no longer had that change when it read of a write-off. The checker reads that from the disk. |
| A bare root | A peer may call a root bare only if damage took that document's list of segments. The checker reads the disk before and after each blow. |
| The doubt on a refusal | It is looked through only on a peer that has lost a disk, or whose disk is damaged. So it is on a newcomer that was removed before it held a checkpoint: nothing tells that from an emptied disk (`fuzz --folders`, seed 3300600337). |
| An `emptied` loss in the simulator | Only a peer that was once removed may have one. |

## Causes of failing by chance

| Test | Change |
|---|---|
| Process tests | A run holds its block of loopback addresses by a socket. Before, two runs could draw the same block from their process ids. |
| Browser tests | A worker holds each of its ports by listening on a twin port. Before, two runs shared one range. |
| `typing.test.ts` | In `make test` it starts from seed 1, with the same 50 runs. `make fuzz-page` draws a fresh seed. |
| Sockets in process tests | They pass over a `change` with no patches and no ids. A peer sends one after it has stood still for 15 s of its own time, which on a fast clock and a busy machine is a moment. That is the likely cause of one failure at 9bba7c78, found by reading. The API's page now names that message. |
