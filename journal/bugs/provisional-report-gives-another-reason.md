# The judge denied a true reason for `moved`

- Class: promise
- State: mended
- Found by: the check from outside, seed 785401361 with folders, at f3032c91; the story `camps_and_a_write_off`, seed 177125173, at b400a554
- Test: `test_a_footing_is_a_character_of_a_checkpoint_that_its_author_held`

**How it showed.** A laptop that adds and drops folders reported edits as `moved` by `footing-gone`. The judge found no ground for that in the record. Nothing was lost.

**Cause.** The judge's. A footing is the nearest character on the left that a checkpoint has, of those that the author *holds*. Both judges from outside counted the checkpoints that it had *read of*.
In the story, the laptop read of checkpoints 41 to 48 while it held 34. So its neighbour was no footing, and the character before that, which was one, had indeed been deleted.
The first seed's record was not kept, so that it had the same cause is inferred.

**The cure.** The judge counts `held`.
