# A ship that came back by itself doubled what it had restored or put back

- Class: wrong
- State: mended
- Found by: an independent test of recent fixes
- Cases: none
- Test: `a_restored_passage_stands_once_however_much_of_it_has_changed_since` in `rigs/lab/tests/simulated/leaving_a_thief.rs`, and `a_wipe_that_was_undone_at_sea_doubles_nothing_and_loses_nothing`

**How it showed.** A thief wiped a document and the crew restored it, or a write-off took it and the ship put it back. After the return it stood twice, with no conflict.

**Cause.** The text had new ids, and so passed for the ship's own. Only a delete beside it showed that it was typed anew, and these deletes do not come home.

**Fix.** A copy also names the deletes that are not to be made. If a thief or a write-off took a passage, and new text in its place repeats it letter for letter, that is taken for the passage, and only the rest is typed.
New text that repeats most of its words is held back. So is an exact repeat whose deleter is not known, or under `--no-deletes`: a shipmate may yet bring that delete, and the passage would then be gone in silence.

**Cost.** New text beside a held-back passage is held back with it, and a person must compare.

**The rest.** A passage still stood twice if most of its words had changed since, if it was one word among new ones, or if a shipmate who never returned had deleted it.
A laptop now [replays its own saved changes](../replaying-saved-changes.md), so a repeat is judged as it was typed, whoever had deleted it, and later edits apply to the one copy.
