# A folder that is dropped as it arrives is fetched in full

- Class: promise
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_folder_that_is_dropped_as_it_arrives_is_fetched_no_further` in `rigs/lab/tests/simulated/camps.rs`, which also passes without the fix

**How it showed.** A metered camp added a folder of 2.9 MB, and dropped it 18 seconds later. Someone ashore was typing in it. All of it crossed the link, and was then deleted.

**Cause.** The drop waited for a held checkpoint with that typing, and none can be held while a base is missing.

**Fix.** The documents that are still arriving are dropped first, by themselves, on a keeper's word. This peer has shown none of them, and it keeps any that has a change of this site's or a stranded one.
Those that have come then leave by the usual rule.

**Cost.** The peer's links begin again twice.

**Seen.** On real peers the drop cost 2.9 MB before, and under 0.6 MB after. The simulated test is too weak: its camp holds the next checkpoint all the same, probably since it has every edit of that.
It may need an edit to a document that is still owed.
