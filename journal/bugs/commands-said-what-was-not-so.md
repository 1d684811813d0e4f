# `give-up` denied what it had done, and `status` dated a removal that would not come

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: none
- Test: `the_policy_is_dated_only_if_it_will_remove_all` in `crates/daemon/src/cli/status.rs`, and `a_give_up_takes_either_spelling_of_an_accent`

**How it showed.** `give-up café`, typed with a separate accent, replaced the document and said "its text was dismissed meanwhile". `status` said that the policy would remove a crew of two on a date, though its limit allowed only one.

**Cause.** The first compared the name as it was typed. The second took the date from the first of the crew.

**Fix.** Names are compared in their one spelling. The date is the last of the crew's, and is left out if any has none.

**Cost.** None.
