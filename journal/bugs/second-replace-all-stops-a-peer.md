# A second replace-all stopped the peer for half a minute

- Class: hang
- State: mended
- Found by: an independent check of the record against every promise
- Cases: `replace_all_stops_the_peer`
- Test: `a_second_replace_all_costs_the_same_for_each_row` in `rigs/lab/tests/simulated/conflicts/costs.rs`

**How it showed.** A ship changed each comma of a table of 26 kB, and then changed them back. The second edit took 25 to 29 s.

**Cause.** For each patch, `Sealing::before` looked up every pasted run of every seal nearby. Several other places also held each patch against each seal, or against each other patch, more cheaply.

**Fix.** Each of those sorts its stretches once, and searches them. Patches that come from right to left are read backwards.

**Cost.** None.
