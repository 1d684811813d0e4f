# After damage, edits that an old write-off had kept were reported as if it had just happened

- Class: promise
- State: mended
- Found by: `fuzz --bad-disks --folders`, seed 4105000229 at 5d386a62
- Cases: none
- Test: `every_kept_history_passes`, with `rigs/lab/histories/damage-after-a-write-off.txt`

**How it showed.** Twenty minutes after a write-off that had lost nothing, a base was damaged. The peer then reported an older edit of its own with the cause `write-off`, and with only those of its characters that nobody had deleted since.

**Cause.** A damaged document forgets its checkpoint. So its new base seemed to take it past every write-off that there had ever been, and each edit that those cover became a case.

**Fix.** Only write-offs that the peer has not yet passed with all its documents open cases. It already kept that number, for another purpose (`reports/kept.rs`).
