# A removed ship that had written tens of megabytes died at each start, as soon as it had contact

- Class: crash
- State: partly mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_removed_ship_comes_home_in_a_few_times_what_it_has_typed` in `rigs/lab/tests/simulated/memory.rs`. `known_issue_a_return_holds_all_that_was_typed_in_a_document_in_memory` there is expected to fail

**How it showed.** The heap reached fifteen times all that had been typed in one document at sea, deleted or not. A peer of 256 MiB aborted at every start, so its edits never came home.

| At sea, on real peers | Peak heap before | After |
|---|--:|--:|
| 30 MB are appended to a log | 492 MiB | 203 MiB |
| A table of 200 kB is written anew 400 times, which is 80 MB | 1,168 MiB | 261 MiB |

**Cause.** A document's changes are withdrawn in one commit, and issued again in another. The second also wrote their cases twice, and their reports. By a heap profile, the store had most of the copies:
each byte was in the slot, in the log's frame, in the two buffers of the log's thread and in the flush's blocks, and each buffer had grown by doubling. Recovery cloned the changes three more times.

**Fix.**

- A commit of over 20 MiB skips the log and is a flush, as a large base is. A long slot grows by an eighth at a time, and gets its block headers in place.
- Recovery moves or borrows the changes, and reads them one at a time where it needs only their ids.
- After such a commit, the reports are made in the next turn. A look writes the cases again only if they have changed.

**Cost.** The peer waits for that flush. Reports and the row come one turn later.

**What is left.** Three copies, as the changes are issued: the originals, the new versions on their way to the links, and the journal. The allocator keeps a fourth. With a cap of 256 MiB, a peer that has typed 60 MB still dies until it is given more memory.
 Nothing is lost.
To end that, each step must go in parts: a withdrawal, a re-issue that leaves the rest stranded, and a look. Reports, which have their edits' text, are also read whole. That was not built.
