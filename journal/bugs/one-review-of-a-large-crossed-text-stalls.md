# After a restore of a large text with many conflicts, one turn takes 8 s

- Class: hang
- State: open
- Found by: an independent test of the core
- Test: the case `a_restore_of_a_large_crossed_text_stalls_a_bystander`, which is expected to fail
- Cases: `a_restore_of_a_large_crossed_text_stalls_a_bystander`

**How it shows.** A text has 3 MB. While apart, the shore makes two edits of 9,000 patches, and the ship 9,000 single corrections, which gives 1,467 conflicts. Then a third peer adds a column to 9,000 lines, and the ship restores an earlier version.
A read of another document waits 6 to 8 s on the shore, and 3 to 6 s on the others. It ends by itself.

**Cause,** from two profiles of one second. In one, all of it was `Gone::dispute_with`, which asks for the authors between each gone seal and each rival, within one step of a review. In the other, most was a compaction in the same turn.

**Not tried.**

The version matters. A restore of one from amid the ship's corrections took 6.3 s at e63e2eff. One from after them took 1.3 s, and one from before them 1.8 s at dc5297b0.
