# At sea, each line that was written above other text made every later key slower

- Class: hang
- State: mended
- Found by: an independent test of the core
- Cases: `lines_above_a_footer_at_sea_grow_slower`, `newest_first_log_stops_the_shore_at_a_return`
- Test: `a_line_above_a_footer_or_under_a_heading_costs_the_same_however_many_are_there` and `a_reader_pays_the_same_for_each_line_of_a_log_that_has_the_newest_first` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** The 200th line above a footer took 8 ms to save, and the 800th 139 ms.

**Cause.** Each line's seal named the same neighbour. So each edit there judged them all, and each judging read all the lines up to that neighbour.

**Fix.** Once an author has 16 such seals, its next edit there takes them over. They become one passage, which is divided as any long one is, and the older half gets a neighbour of its own.

Lines at the very top name no neighbour there, so no edit met their seals, and the first fix missed them: 15,000 still stopped a *reader* for 3.3 s. Those now name the text's start.
A twin of a line is looked for within 20,000 characters, and a review mends seals for a counted time.

**Cost.** About twice the bytes of seals for such lines. A conflict among them marks up to 32 lines, and not one.

**Not taken.** To look for a twin only among others' lines leaves the number of seals that each key judges as it was.
