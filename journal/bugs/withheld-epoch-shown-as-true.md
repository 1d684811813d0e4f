# An expelled laptop showed an epoch with its reason left blank

- Class: promise
- State: mended
- Found by: the check from outside
- Cases: none
- Test: `a_retired_laptop_shows_no_epoch_whose_reason_is_withheld` in `crates/daemon/tests/processes/guide.rs`

**How it showed.** Seed 108 of the promise check broke `one-history`: a revoked ship showed a later removal with no reason, where every other peer had one.

**Cause.** [Later names and reasons are withheld](expelled-key-follows-the-roster.md) from such a key, and its API showed the blanks as if they were the history. The judge was right, and is unchanged.

**Fix.** `/v1/fleet` leaves out each epoch from which anything can have been withheld. Returns have no reason, so they stay.

**Cost.** An expelled laptop's history has gaps.

**Independent reading.** Read the change, and found nothing.
