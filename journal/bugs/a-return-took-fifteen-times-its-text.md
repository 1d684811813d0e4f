# A removed ship that had written tens of megabytes died at each start, as soon as it had contact

- Class: crash
- State: partly mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_removed_ship_comes_home_in_a_few_times_what_it_has_typed` in `rigs/lab/tests/simulated/memory.rs`, and `a_return_that_is_issued_in_parts_keeps_its_text_through_a_power_cut_after_any_part`. `known_issue_a_return_holds_all_that_was_typed_in_a_document_in_memory` is expected to fail

**How it showed.** The heap reached fifteen times all that had been typed in one document at sea, deleted or not. A peer of 256 MiB aborted at every start, so its edits never came home.

| At sea, on real peers | Peak heap before | With fewer copies | And in parts |
|---|--:|--:|--:|
| 30 MB are appended to a log | 492 MiB | 203 MiB | 201 MiB |
| A table of 200 kB is written anew 400 times, which is 80 MB | 1,168 MiB | 261 MiB | 190 MiB |

**Cause.** A document's changes are withdrawn in one commit, and issued again in another. The second also wrote their cases twice, and their reports. By a heap profile, the store had most of the copies:
each byte was in the slot, in the log's frame, in the two buffers of the log's thread and in the flush's blocks, and each buffer had grown by doubling. Recovery cloned the changes three more times.

**Fix.**

- A commit of over 20 MiB skips the log and is a flush, as a large base is. A long slot grows by an eighth at a time, and gets its block headers in place.
- Recovery moves or borrows the changes, and reads them one at a time where it needs only their ids.
- After such a commit, the reports are made in the next turn. Such a look writes the cases again only if they have changed.

**That was not enough.** Under a cap of 256 MiB the table still died, even at 60 MB, and the log died once. The heap's peak had hidden a fourth copy: the allocator keeps the freed changes, while the slots that take their place are mapped apart.
So a document with over 16 MiB of stranded text is now issued in about eight parts, one in each turn. What is issued stays on the stranded list, as it does when another peer has carried it, and the old copy goes in a turn of its own.
A turn that has written 20 MiB also leaves further documents to the next. Both cases then came home under that cap, with no death.
With parts of a few characters, 120 voyages, 200 storms with bad disks and 150 with backups passed. The fuzzer does not draw such parts otherwise.

**Cost.** The peer waits for a large commit's flush. Reports and the row come one turn later. Each part reads all of the document's stranded changes again.

**What is left.** A withdrawal and a look each still hold two copies of all that was typed in a document, and standing text is also in the view and in history's thread.
By those figures, 256 MiB do for about 95 MB of text that was deleted again, or 35 MB that stands. Beyond that the peer dies until it is given more memory. Nothing is lost.
To end that, a withdrawal and a look must go in parts too, and reports, which have their edits' text, must not be read whole. A copy that damage has pieced together is also still issued at once.
