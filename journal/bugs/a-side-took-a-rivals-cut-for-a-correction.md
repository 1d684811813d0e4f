# A whole side read "Never Open the fuel cap"

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_side_keeps_a_line_that_its_author_had_just_pasted_and_the_rival_has_changed` in `rigs/lab/tests/simulated/conflicts/sides.rs`

**How it showed.** Ada imported a text and at once changed its first line, while Bo changed the second. Her side lacked most of the second line, and choosing it deleted that.

**Cause.** Her second edit took over the pending seal of the first. Whoever cuts a paste has seen it, so a side follows such cuts. But Bo had seen only the paste, and not the edit that the seal was now about.

**Fix.** What is cut from either end of an earlier paste belongs to the side. It comes from the author's copy, or else the side is partial.

**Cost.** No copy is kept of a paste of over 400 characters, so such a side cannot be chosen. The conflict still takes in all of the paste.
