# A reader could not finish a delete whose target its disk had lost

- Class: wrong
- State: mended
- Found by: reading, when readers were added
- Cases: none
- Test: `a_reader_has_the_others_finish_a_delete_whose_target_it_had_lost`

**How it showed.** A reader is the only peer to bring a ship's delete home, and damage has taken the deleted line from its disk. When the line's author returned, the line was back.

**Cause.** A delete that is issued again names only text that the fleet has. Any other peer deletes the rest when it comes, by an edit of its own, and a reader makes none.

**Fix.** A reader may make claims. Once such a target stands in its text, it claims a token for it, and every peer that reads the claim deletes the target (`recovery/unfinished.rs`).

**Cost.** One claim, and a small edit by each peer that has not yet seen another's. A reader with a changed program could have any text deleted in this way, as it could by writing in another's name.

**Considered.** The reader could hold that delete back until its target has come, but the ship's later edits would wait with it, perhaps for ever.
