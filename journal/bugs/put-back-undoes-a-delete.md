# Putting written-off text back undid a saved delete

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to conflicts and write-offs
- Cases: none
- Test: `one_holders_corrections_stand_whichever_puts_the_text_back` in `rigs/lab/tests/simulated/homecoming.rs`

**How it showed.** Two absent peers hold a written-off line, and one has deleted it. If the other returned first, it put the line back. The line then stayed, while the deleter's report said "already deleted".
Also, "40" that had become "55" in the lost cut, and then "60" at sea, read "6040".

**Cause.** Text that is put back has new ids, which the second holder did not know. And undeleted text gave way only to text that was put back.

**Fix.** Whoever puts text back [notes its old and new ids](../putting-text-back.md) for the fleet, and those that it had deleted. A later holder makes its deletes in the new text, and types none that an earlier one had deleted.
Undeleted text also gives way to the holder's stranded text.

**Cost.** A hidden line for each run of ids, for good.
