# A site stayed metered after its last rule was lifted, while its former gateway was shut

- Class: promise
- State: mended
- Found by: an independent test of the core
- Cases: none
- Test: `a_site_is_not_metered_once_its_last_rule_is_lifted_though_its_gateway_is_shut` in `crates/daemon/tests/processes/bill.rs`

**Cause.** The gateway declares it in its own profile, which only that laptop can change.

**Fix.** A profile that speaks for the rules names their revision, and the roster goes by the highest at each site. `metered = true` in a laptop's settings always counts.

**Cost.** Each change of a rule now changes the profile of each laptop that has been the gateway. A declaration by an earlier build looks like a setting, and stands until that laptop runs again.
