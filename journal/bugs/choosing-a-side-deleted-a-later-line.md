# Choosing a side deleted a line that was added after the conflict arose

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_line_that_is_added_within_a_conflict_outlasts_either_choice` in `rigs/lab/tests/simulated/conflicts/sides.rs`

**How it showed.** Two people corrected a table's last row while apart, and an instrument then appended a reading. The conflict grew over it, neither side had it, and either choice deleted it. So it went with a note that was added inside a conflict.

**Cause.** A conflict was widened to the next word, and a side replaced all that stood between its seal's neighbours. A reader cannot tell a later line from a rival's.

**Fix.** A conflict at the end of a text stops before an appended line. Whoever adds a line inside one publishes a note that it had seen it, and readers put its lines into every whole side (`seals/asides.rs`).

**Cost.** One more line in the companion, for each writer and conflict. A line that is added before its writer's peer has the conflict's seals gets no note.
