# A preview that is made from summaries can be refused, and the whole base then comes in one piece

- Class: promise
- State: mended
- Found by: `rigs/lab/tests/simulated/segments.rs`, with `preview_markers` as in `Thresholds::TINY`
- Cases: none
- Test: `a_preview_keeps_the_marker_of_a_delete_that_waited_on_the_link`, `a_ship_that_refuses_a_preview_is_sent_steps`

**How it shows.** A ship types beside text that the shore then deletes, while the base has segments. At its return it refuses the preview, as one that would hide its own edit,
and asks for the whole base. The text is right and nothing is lost. But root and segments then cross in one piece, which takes several times their size in memory at both ends.
The shortened runs of `week-away`, whose ship also types, refused no preview.

**Cause, read from a trace.** The link outlived the outage, with the delete queued on it. So the feed takes the ship's level to be a checkpoint that has the delete, though the ship typed before it
arrived. `thin_out_segments` kept only the markers of deletes beyond that level. A preview of a snapshot keeps all that the receiver has, and is not affected unless it comes whole.

**The mend** has two parts.

- If the receiver's row is older than its level, the preview also keeps the text that was live at the row, and the first segment after that. The row's cut is not kept, so the purged cut stands in
  for it. To keep all that lies between row and level would be exact. But a ship that has taken many steps is far ahead of its row, and its preview would then have all their markers.
- A sound base that refuses a preview says so in its subscription (`Fetch::NoPreview`). A sender that has segments answers with steps. Any other sends the whole base, as before. A second refusal asks
  for the whole base, so the two cannot go round in a circle.

**Not measured.** How much larger a preview is when the row lags.
