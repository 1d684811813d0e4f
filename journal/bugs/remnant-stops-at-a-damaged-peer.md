# An older copy did not reach a damaged leader through a peer that was damaged too

- Class: hang
- State: mended
- Found by: an independent reader
- Cases: none
- Test: `an_older_copy_passes_through_a_peer_that_is_damaged_too` in `rigs/lab/tests/simulated/mending.rs`

**How it showed.** An independent reader damaged one edit on both holders of the cut: the only voter, and a ship's gateway. The gateway's shipmate had an older, sound copy.
The document stayed damaged on both, and cleanup waited.

**Cause.** A remnant went to neighbours only, and a damaged peer did not pass it on. So the leader never counted as starved.

**Fix.** A starved peer passes on the remnant that it holds, with the changes of the cut that it can read itself, and again whenever that has grown. Two peers that have lost different edits so lose none.
The test also showed that a document that a remnant had completed went on showing its old copy until the next poll. It is now completed before recovery has its turn.

**Cost.** Some 20 s for each damaged peer on the way. The wire is unchanged.

**Independent reading.** Random lines of three to five simulated peers, with holes, damaged bases, restarts and typing meanwhile. They showed [a wait](mended-peer-offered-no-remnant.md),
[an edit that was not named](written-off-edit-was-not-named.md) and [a move that is not told](move-at-a-write-off-is-not-told-to-its-author.md). With the wait mended, and the usual thresholds, 1,500 kept every promise.
