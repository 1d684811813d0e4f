# Guests were told wrongly of their tickets and last copies

- Class: wrong
- State: mended
- Found by: an independent test of the core
- Test: `an_unused_ticket_whose_inviter_has_restarted_is_said_to_wait`, `a_guest_says_that_it_has_the_last_copy_of_its_hosts_edit` in `rigs/lab/tests/simulated/vouching.rs`

**Mended.** A ticket that only waited for the council was called used up, and now has an answer of its own. A guest's second ticket now takes it off the first.
Code that wanted a place in the roster kept a guest from naming a last copy, and from refreshing an old copy. The second ticket and the refresh were tried only on real peers.

A guest's `join` now refuses another fleet's ticket. A ticket from sea counts its time from the ledger's last date, if the inviter's clock is behind that.

Two refusals are left, which are [no wrong answer](tickets-from-sea-can-be-refused.md).
