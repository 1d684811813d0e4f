# A peer that was always stopped within seconds never compacted

- Class: promise
- State: mended
- Found by: `aged.toml`, whose laptops restart every eight seconds
- Test: `a_laptop_that_never_runs_for_long_still_compacts` in `rigs/lab/tests/simulated/age.rs`

**How it showed.** Its journals only grew, and every start and every view read them whole.

**Cause.** Under load, a review comes 8 to 28 seconds after a checkpoint, and markers are overdue after 150 seconds. A start began both waits again.

**Fix.** A start that finds many markers or a long journal has its first review after two seconds, and takes those markers to be overdue.
