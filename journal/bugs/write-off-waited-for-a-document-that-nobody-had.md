# A write-off waited for good for a laptop that had nothing to pass on

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 11828181
- Cases: none
- Test: `rigs/lab/histories/lost-cut-while-shipmates-join-a-folder.txt`

**How it showed.** The only full peer came back on an old disk, while several laptops were joining a folder. All were in contact, and the cut was never written off. The laptops changed parents every two minutes.

**Cause.** A laptop is not [drained](write-off-takes-what-a-partial-peer-holds.md) while its parent waits for a base. That also counted documents for which the laptop itself was waiting.

**Fix.** Only documents that the laptop has count.

**Cost.** None.
