# An edit that was clear of stranded text changed sides with some that is not reported as moved

- Class: wrong
- State: open
- Found by: the fuzzer
- Cases: none
- Test: none yet. `driftline-lab fuzz --voyages --first 6640183 --seeds 1` showed it, also at 9b56c23.

**How it showed.** As `ORDER`, in 1 voyage of 5,700. A peer typed on its old copy, to the left of another's stranded edit. In the end it stood to the right, and neither was reported as `moved`. No text was lost.

**Cause.** Probably this, by the trace alone. Settled text lay between the two, so the edit was live. That text had been deleted elsewhere, and the stranded passage was issued again at the live edit's own anchor,
and before it. The author of the passage's last edit had neither seen the live edit, nor been shown a move.

**Tried.** Nothing. The live edit's author sees the change of sides when it lets go of its old copy, and could report it.
