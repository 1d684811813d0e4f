# After a kill between the renames of a new table, `doctor` reported damage

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `a_stop_between_the_renames_of_a_new_table_is_no_damage`

**How it showed.** It said that the parity was missing, and that the disk might be wearing out.

**Cause.** The old parity goes before the new one takes its name.

**Fix.** A missing parity is no finding while the draft's lies beside it. By reading, a renewed table also kept the draft's name for its parity, should the scrub make that anew. It now takes the new name.

**Cost.** None.
