# A returning ship's old copy stopped a hub

- Class: hang
- State: partly mended
- Found by: real runs with millions of markers and a silent council
- Cases: none
- Test: `old_copies_are_refreshed_merged_and_edited_without_all_the_markers` in `rigs/lab/tests/simulated/old_copies.rs`

**How it showed.** At three million markers a save on the hub waited 54 s. The hub was a voter, so the council stayed silent for three minutes after its quorum was back.

**Cause.** A withdrawal, a refresh and a merge each made an old copy with every marker. It crossed links so, and nearly every key on it took a pass through them all.

**Fix.** [Old copies leave out the markers of segments](../thin-old-copies.md), but for those that their changes need.

**Cost.** A key on an old copy still takes one pass, through the text and the markers of root and journal.

**Left.** On a machine with a load of 150 the slowest save was still 17 s. Those stalls began only after two minutes without a council, when edits publish seals. They are not traced.
