# After a lost disk, a write-off gave a report too little text, or a loss that was none

- Class: wrong
- State: mended
- Found by: `fuzz --bad-disks --folders`, seeds 2093100946 and 2093100615, just before ed3da832
- Test: `rigs/lab/histories/old-disk-passes-a-write-off.txt` and `write-off-without-a-base.txt`

**Too little text.** An old disk passed a write-off, and reported an edit that it had compacted. It took the text from the new base, where a colleague had deleted half of it, though its own copy had all.
It now takes it from whichever has more. What both have deleted is gone, and [the judge no longer asks for it](../changed-checks/spent-logs.md).

**A loss that was none.** An emptied leader had joined without a document, and then pieced that together. It reported an unknown loss because its base was older than its checkpoint, though it had never had one.
