# A preview that is made from summaries can be refused, and the whole base then comes in one piece

- Class: promise
- State: open
- Found by: `rigs/lab/tests/simulated/segments.rs`, with `preview_markers` as in `Thresholds::TINY`
- Cases: none
- Test: none

**How it shows.** A ship types beside text that the shore then deletes, while the base has segments. At its return it refuses the preview, as one that would hide its own edit,
and asks for the whole base. The text is right and nothing is lost. But root and segments then cross in one piece, which takes several times their size in memory at both ends.
The shortened runs of `week-away`, whose ship also types, refused no preview.

**Cause, read from a trace.** The link outlived the outage, with the delete queued on it. So the feed takes the ship's level to be a checkpoint that has the delete, though the ship typed before it
arrived. `thin_out_segments` keeps only the markers of deletes beyond that level. A preview of a snapshot keeps all that the receiver has, and is not affected unless it comes whole.

**What would mend it.** Keep the markers of deletes beyond the receiver's row, and not beyond its level. And let a sound base that refuses a preview be sent steps.

**To see it.** Take `preview_markers` out of that file's `THRESHOLDS`. Then `a_ship_that_crashes_between_two_steps_goes_on_from_there` never gets its moment, and the count "preview refused" is one.
