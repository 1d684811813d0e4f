# Claims that never competed lock a shipmate out for hours

- Class: promise
- State: open
- Cases: `claims_in_batches_lock_a_mate_out`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A gateway claimed 100 documents in batches, and was shut. Its shipmate's claim waited 16 minutes, and status could not say why.

**Cause.** `ledger/decide.rs` doubles the lock-out for every earlier claim that overlaps the new one.

**Tried.** Nothing yet. For each rival it could count only the claims that overlap that rival.
