# One laptop's clock defeats the budget

- Class: promise
- State: mended
- Found by: an independent test of folders and metered links, on real peers
- Cases: none
- Test: `a_clock_that_is_a_month_out_spends_nothing_that_its_shipmates_would_not` in `crates/node/src/bill/tests.rs`

**How it showed.** At a site that was out of budget, one laptop's clock was set 40 days back. 560 kB more crossed the link.

**Cause.** Each peer added up the month of its own clock.

**Fix.** Shipmates tell each other their dates. If those lie in different months, each peer's bytes count with the dearest of them. A date lapses five minutes after its laptop is shut.

**Cost.** A wrong clock can silence a site, if the month that it names was used up. A laptop that is alone still has only its own clock.

**Not chosen.** Never to go by a day before the newest that has a count: one clock that was ahead for a moment would then spoil the budget for good.
