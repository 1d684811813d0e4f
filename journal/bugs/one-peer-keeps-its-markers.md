# One peer kept its markers after cleanup

- Class: promise
- State: mended
- Found by: the fuzzer, in seed 172126829, at 2068f631
- Test: `a_view_that_is_built_thin_just_before_a_purge_ends_with_no_markers` in `rigs/lab/tests/simulated/segments.rs`

**How it showed.** `with all in contact, peer-2 still has 972 markers`, an hour after it had discarded up to the stable checkpoint. The other two had none, and all showed the same texts.

**Cause.** The markers were gone, and the count was wrong. A view that is built from a long journal drops markers on the way, and counts them, stable or not. This one was built after the checkpoint became stable
and before the compaction. So it passed for purged, and kept its count for good.

**Fix.** A compaction builds such a view again, if it counts more shed markers than the disk now has.
