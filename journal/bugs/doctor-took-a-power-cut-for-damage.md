# The doctor called a folder damaged after a plain power cut, and exited with 0 on damage if it salvaged

- Class: wrong
- State: mended
- Found by: the audits of 0d7b917
- Cases: `doctor_after_a_power_cut`
- Test: `a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing`, `a_copy_without_the_end_of_its_last_frame_is_no_damage_and_any_other_difference_is` in `crates/node/src/disk/tests/failing.rs`

**How it showed.** In 37 of 70 power cuts with no damage, it said "The disk may be wearing out".

**Cause.** Pages that a flush had written differed from the parity, and so did the unsynced end of a log's copy from its log.

**Fix.** The parity says which pages were being written, and whether it was closed. A side of it that is not whole counts as damage only if
it was, and zeros in the copy only if they are not in its last frame. So after a crash the doctor overlooks damage in just those places,
which loses nothing and which the next start mends. With `--salvage` it now exits with 1 on damage too.

**Cost.** None.

**Independent reading.** The case held on real ext4. After writes that fail, the doctor can still, rarely, [find pages to mend](parity-was-stale-in-a-flush.md) on a
disk that has no damage.
