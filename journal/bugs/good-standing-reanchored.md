# A member in good standing was re-anchored because 48 hours ran out

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `good-standing`
- Test: `a_member_in_good_standing_is_not_reanchored_however_long_it_is_away` in `rigs/lab/tests/simulated/scenarios.rs`

**How it showed.** A laptop that was never removed typed on after a shipmate that was. It was out of contact for 51 hours, and 926 of its edits were withdrawn and issued again.

**Cause.** Cleanup waited only 48 hours for members to hand in a removed peer's edits. Then those died, and with them all that built on them.

**Fix.** It waits until every member has acknowledged the removal. The other ways in which a member's edit can die are in [the limits](../../docs/operating.md#limits-of-absence).

**Cost.** With someone always away, cleanup lags by up to 14 days where it lagged by 9: `churn` passes with 12.0 (simulated, at 037bdfb). The ledger's format.
