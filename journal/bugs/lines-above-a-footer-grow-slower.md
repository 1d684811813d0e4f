# At sea, each line that was written above other text made every later key slower

- Class: hang
- State: mended
- Found by: an independent test of the core
- Cases: `lines_above_a_footer_at_sea_grow_slower`
- Test: `a_line_above_a_footer_or_under_a_heading_costs_the_same_however_many_are_there` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** The 200th line above a footer took 8 ms to save, and the 800th 139 ms.

**Cause.** Each line's seal named the same neighbour. So each edit there judged them all, and each judging read all the lines up to that neighbour.

**Fix.** Once an author has 16 such seals, its next edit there takes them over. They become one passage, which is divided as any long one is, and the older half gets a neighbour of its own.

**Cost.** About twice the bytes of seals for such lines. A conflict among them marks up to 32 lines, and not one.

**Not taken.** To look for a twin only among others' lines leaves the number of seals that each key judges as it was.
