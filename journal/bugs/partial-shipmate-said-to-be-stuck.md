# A full laptop said for ever that nothing moved from its partial shipmate

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 2222155746 at d8b544b4
- Test: `a_full_laptop_that_fills_its_disk_above_a_partial_shipmate_ends_with_no_wait`

**Cause.** A partial child says that it owes something while its parent's disk is empty. It heard of the parent's first checkpoint only if it lacked that itself.

**Fix.** The parent subscribes again once it holds a checkpoint.
