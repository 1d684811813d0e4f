# A site stays metered after its last rule is lifted, while its former gateway is shut

- Class: promise
- State: open
- Found by: an independent test of the core
- Cases: none
- Test: `known_issue_a_site_is_not_metered_once_its_last_rule_is_lifted_though_its_gateway_is_shut` in `crates/daemon/tests/processes/bill.rs`, which is expected to fail

**Cause.** The gateway declares it in its own profile, which only that laptop can change. Typing goes on taking some seconds to show, until it is started again.

**Left to try.** A shipmate's later word would have to outweigh it in the roster, which needs a new field there.
