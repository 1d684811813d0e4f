# An edit that died twice is `exact` though the fleet had deleted its anchor

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 3559097170 and voyage 944319077
- Cases: none
- Test: `a_look_between_two_issues_keeps_the_first_anchor` in `rigs/lab/tests/simulated/withdrawals.rs`

**How it showed.** A laptop's edit was issued again, and died again before any cut had it. The shore then deleted the character that it was typed after. It came home, and was `exact`. No text was lost.

**Cause.** The first issue anchored it in text that had come between it and its anchor, and the second goes by [that version](moved-with-an-anchor-from-its-first-issue.md).
Only the copy that its author keeps for the last look has the first anchor. `report_survivors` drops that copy if it takes a look while the edit is stranded.
In the script a restart brings that look on, and without it the report is `moved`. In the voyage the look came with the laptop's second admission.

**Fix.** A look keeps the first version of an edit that is stranded, for the last look. Both seeds pass with it.

**Cost.** Such an edit stays on the disk twice until it is home.

**On real peers.** An independent reading found it too, at 2a0e6ad2, with an edit too large for a ship's thin uplink. With a restart while that was stranded a second time, the final report was `exact` in two runs of two. Without, it was `moved`.

**Independent reading.** Nothing new was found. On real peers an edit died two or three times, with restarts or kills while it was stranded, and its first anchor, a later one, both or neither were deleted.
Three histories that end in a false `exact` at an earlier build now end in `moved`. Untouched edits stay `exact`, no edit is lost or doubled, and every report of a peer that came home became final. One that was retired meanwhile says `refused`, as before.
With or without the fix, the report is `moved` if only the anchor of a later issue is deleted, and can be a provisional `exact` until the edit is home. Not tried: a shipmate as carrier, an edit that gets new ids, and a pure delete.
