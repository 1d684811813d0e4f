# A replaced line came back if the other side added its replacement beside it

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `a_line_that_one_side_has_replaced_stays_gone_if_the_other_adds_its_replacement_too` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** Bo corrected a logger's last reading from -99 to -22, and the next reading was -22 too. The document read -99, -22, with no conflict.

**Cause.** The two changes were joined, since they shared a line. The old line then passed for one that the file had added.

**Fix.** Lines that only one side has replaced are never joined to the other's change. Both equal lines stay, as a conflict.
