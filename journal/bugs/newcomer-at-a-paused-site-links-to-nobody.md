# A newcomer at a paused ship never linked to its shipmate

- Class: promise
- State: mended
- Found by: an independent test of sites
- Cases: it joins with a ticket from ashore, after the pause
- Test: `a_newcomer_that_hears_of_the_pause_before_its_admission_has_come_still_syncs_aboard` in `crates/daemon/tests/processes/bill.rs`

**How it showed.** It learnt of the pause and obeyed it. Six minutes later it had no link, and lacked its shipmate's edit.

**Cause.** Its ticket named a shipmate too, which answered first and told it of the pause. So it never reached the council, and no roster aboard had it.

**Fix.** A peer with a ticket of the council's puts the silence off until it is admitted, for at most 200 kB and 15 minutes. It then gets the documents aboard.
Our first fix did so only if it already had a link ashore, and the case still failed.

**Cost.** Those bytes, which are counted. A fleet whose first ledger is larger still needs `resume` to admit a laptop there.
