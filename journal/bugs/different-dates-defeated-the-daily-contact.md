# Laptops on different dates made the daily contact every quarter of an hour

- Class: promise
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `laptops_on_different_dates_share_one_contact_a_day` and `the_later_word_counts_after_a_clock_has_been_a_month_ahead` in `crates/node/src/bill/tests.rs`

**How it showed.** With one clock 12 hours out, a site near its budget synced in six quarter hours of six. And once a budget had been set by a clock that was a month ahead, the greater of two later budgets won, and not the later.

**Cause.** Each laptop held the day of the last contact against its own day, and overwrote the other's. A rule whose date lay in the future was only counted on from there, so two later words tied.

**Fix.** The site's day is the latest by any running laptop's clock. A rule also records what its setter's clock said, which orders those that share a future date. Rules of earlier builds are read as before.

**Cost.** If the laptop that is ahead is then shut, the next contact can be up to two days after the last.
