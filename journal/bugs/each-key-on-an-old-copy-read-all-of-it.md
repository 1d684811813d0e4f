# On an old copy, each key took a pass through the whole document

- Class: hang
- State: mended
- Found by: `many_markers.py`, with no quorum for 170 s
- Cases: none
- Test: `the_stretches_near_a_place_are_those_of_the_whole_text_and_cost_little` in `crates/text/src/reanchor.rs`

**How it showed.** A hub showed a returning ship's old copy, and its people typed 36 keys a second. Saves took up to 2 s, and `stretches_around` had 46% of the samples of its thread.

**Cause.** To learn whether a key is clear of stranded text, it listed the stranded stretches of the whole document. Thin old copies had only made that pass shorter.

**Fix.** It reads from the nearest settled character on the left to the nearest on the right. The answer is the same.

**Cost.** None. An edit of several patches still reads it all.
