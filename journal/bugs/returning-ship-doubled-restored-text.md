# A ship that came back by itself doubled what it had restored or put back

- Class: wrong
- State: partly mended
- Found by: an independent test of recent fixes
- Cases: none
- Test: `a_wipe_that_was_undone_at_sea_doubles_nothing_and_loses_nothing`, `restored_text_that_was_changed_since_is_held_back`, `text_that_was_put_back_on_the_other_side_does_not_stand_twice`

**How it showed.** A thief wiped a document and the crew restored it, or a write-off took it and the ship put it back. After the return it stood twice, with no conflict.

**Cause.** The text had new ids, and so passed for the ship's own. Only a delete beside it showed that it was typed anew, and these deletes do not come home.

**Fix.** A copy also names the deletes that are not to be made. If a thief or a write-off took a passage, and new text in its place repeats it letter for letter, that is taken for the passage, and only the rest is typed.
New text that repeats most of its words is held back. So is an exact repeat whose deleter is not known, or under `--no-deletes`: a shipmate may yet bring that delete, and the passage would then be gone in silence.

**Cost.** New text beside a held-back passage is held back with it, and a person must compare.

**What is left.** By reading, a passage still stands twice if more than half of its words have changed, if it is one word among new ones, or if a shipmate who never returns had deleted it.
