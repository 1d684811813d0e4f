# A reader cannot finish a delete whose target its disk had lost

- Class: wrong
- State: open
- Found by: reading, when readers were added
- Test: `known_issue_a_reader_cannot_finish_a_delete_whose_target_it_had_lost`

**How it shows.** A reader is the only peer to bring a ship's delete home, and damage has taken the deleted line from its disk. When the line's author returns, the line is back. The reader has reported an `unknown` loss.

**Cause.** A delete that is issued again names only text that the fleet has. Any other peer deletes the rest when it comes, by an edit of its own, and a reader makes none.

**Not tried.** The reader could hold that delete back until its target has come, but the ship's later edits would wait with it, perhaps for ever.
