# The text of sound segments went with a damaged root or segment

- Class: lost
- State: mended
- Found by: an independent reading of the limits
- Cases: `last_copies.py segments_outlast_their_root`
- Test: `a_give_up_hands_back_the_text_of_the_segments_that_follow_the_damage`, `a_write_off_hands_back_the_text_of_the_segments_that_follow_the_damage`

**How it showed.** While a member is away, a busy document's base is a root and segments. If one of those was damaged past parity on the only disk, a give-up erased the later ones unread. Nor did `doctor --salvage` show their text.

**Cause.** A segment can be placed only on all that came before it.

**Fix.** Its text needs no place. A give-up reports it, and a salvage writes it to `NAME.unplaced`, in the order in which it was typed.

A write-off reports it too, on the leader that pieces the document together from an older base, and on each damaged peer that takes the result.

**Cost.** The text is handed back, and not put in place, since what it stood beside is gone. The damaged root or segment itself is compressed as a whole, so all its text is lost.
