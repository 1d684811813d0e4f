# Bringing back a revoked peer's edits garbled text, with no conflict

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `operating.py bring_back_garbles_with_no_conflict`
- Test: `a_sentence_that_both_sides_have_changed_comes_back_as_a_conflict`

**How it showed.** The ship had made 45 read 55, and the shore 48. After `revoked-edits bring-back` every peer read "5548 psi", unmarked.

**Cause.** A revocation takes the author's seals out, and the text was typed again with none. So it was after a write-off.

**Fix.** The holder knows the ids of the text as its author had it. Where its changes [meet others'](../ways-in.md) in one sentence, it publishes a conflict in the same commit. It makes the deletes in that commit too.

**Cost.** The holder has no text of what others have deleted since. A side then has "…", and cannot be chosen. If others have deleted the line right beside a change, that can be a needless conflict.
