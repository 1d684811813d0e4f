# With no checkpoints, a peer read each long journal every two minutes

- Class: promise
- State: mended
- Found by: a profile of `no-checkpoints.toml` in its 18th hour, where that took 38% of the samples
- Test: `a_long_journal_that_no_checkpoint_covers_is_not_read_again_and_again` in `rigs/lab/tests/simulated/age.rs`

**How it showed.** A site without a council stood still at each review of its cleanup, for longer the more it had typed.

**Cause.** A compaction was due if the journal was long and the base older than the held checkpoint. One that found no change in that checkpoint wrote nothing, so the base stayed older.

**Cure.** The compactor remembers that, until the base or a checkpoint has moved.
