# Claims that never competed lock a shipmate out for hours

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `claims_in_batches_lock_a_mate_out`
- Test: `claims_on_different_ids_do_not_lengthen_a_lock_out` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** A gateway claimed 100 documents in batches, and was shut. Its shipmate's claim waited 16 minutes, and status could not say why.

**Cause.** `ledger/decide.rs` doubles the lock-out for every earlier claim that overlaps the new one.

**Fix.** For each rival claim it counts only the earlier ones that overlap that rival.

**Cost.** None.
