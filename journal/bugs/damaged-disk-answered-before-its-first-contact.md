# A damaged disk answered in its first seconds, before it had contact

- Class: wrong
- State: mended
- Found by: an independent test of the fixes of 0.13.0
- Cases: none
- Test: `a_bare_retry_at_the_start_of_a_damaged_disk_takes_effect_once` in `rigs/lab/tests/simulated/holding_back.rs`

**How it showed.** A laptop whose damage had taken a commit answered reads without that edit, and took a bare retry of it for a new edit, though a neighbour had it.

**Cause.** Such a disk waits only for a neighbour that is in contact, and nobody is just after a start. An old disk keeps its API shut until its first call has got through, but a damaged one did not.

**Fix.** It does so too, if it has lost writes or shows a copy that was pieced together.

**Cost.** With nobody in reach, its API opens five seconds later, at each start until it is confirmed. A neighbour that comes later than that is [too late](a-retry-doubles-after-an-unseen-rollback.md), as for an old disk.
