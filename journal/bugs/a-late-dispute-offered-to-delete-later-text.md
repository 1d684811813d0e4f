# A dispute that was raised late offered a choice that deleted later text

- Class: lost
- State: mended
- Found by: `fuzz --crossings`, seed 4200000562, which also fails at 29b24160
- Cases: none
- Test: `no_choice_deletes_what_a_third_has_typed_before_a_dispute_was_raised_there`

**How it showed.** One author typed a last line anew, and a ship deleted its first word. A third person typed below it before the first had disputed that. The first's side then lacked those words, and could be chosen.

**Cause.** A dispute's sides have no ids, so a choice deletes whatever its side lacks.

**Fix.** Such a side is partial if a third peer's text stands in the passage.
