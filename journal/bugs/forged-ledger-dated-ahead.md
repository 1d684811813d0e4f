# A forged ledger with a date in the future could mute every operator for good

- Class: security
- State: mended
- Found by: reading the signed epochs, for what a restoration does not undo
- Cases: none
- Test: `no_forged_ledger_dates_anything_ahead`, `a_council_that_a_liar_has_brought_to_its_last_index_is_not_taken_for_a_forger` in `crates/protocol/src/ledger/tests/forgeries.rs`

**How it showed.** By reading. If an operator's admission lay far ahead, no council would hear it again, so the liar could never be revoked. After an epoch that lay ahead, every true one would pass for a forgery.
A row that lay ahead would acknowledge all later checkpoints, and three indices in the head could stop cuts or keep a lone voter in its seat. A restoration mended none of that.

**Cause.** Only some of the indices in an update were checked against its position.

**Fix.** All of those are (`dates` in `ledger/update.rs`). And a ledger beyond [the ceiling](forged-ledger-leaves-no-room-to-restore.md) is refused as malformed, not as forged, since an honest council passes it once a liar has brought it there.

**Cost.** None.

**Independent attack**, at 31db95fe. A line of the roster could still be [dated back](forged-ledger-dated-back.md).
