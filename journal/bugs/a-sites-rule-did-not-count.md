# A rule for the link did not count for the whole site

- Class: promise
- State: mended
- Found by: independent tests of the operator's tools and of the promises
- Cases: `resume` on a guest that has restarted; a new budget, after a laptop that is shut has set and lifted two rules
- Test: `a_guest_reads_at_a_paused_site_and_costs_it_nothing` and `a_new_budget_makes_a_site_metered_though_a_laptop_that_is_shut_has_lifted_two_rules` in `crates/daemon/tests/processes/bill.rs`

**How it showed.** The guest used the link alone, and the members stayed paused. The site with the budget was not metered.

**Cause.** A member heeds a guest's rules only on a connection that is marked as invited, and marked only the guest's first.
And the roster goes by the laptop whose rules have the highest revision, which is a sum of dates. Two old rules outweighed one new one.

**Fix.** Each solicitation of a guest that is trusted marks its connection. A laptop that has a rule in force declares it with at least the site's highest revision.

**Cost.** If a third laptop lifts that rule while both others are shut, the site stays metered until one of them starts.
