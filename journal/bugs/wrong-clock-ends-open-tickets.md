# A leader's clock that is far ahead for a moment ends open tickets for good

- Class: promise
- State: mended
- Found by: a tester, at 88f13e35
- Cases: none
- Test: `it_takes_two_voters_clocks_to_end_a_ticket` and `known_issue_an_only_voters_clock_that_is_far_ahead_for_a_moment_ends_open_tickets` in `rigs/lab/tests/simulated/newcomers.rs`

**How it showed.** A ticket was good for 7 days. The leader's clock was 8 days ahead for 6 s. The unused ticket was then refused as "unknown, expired or used up" (M10, F11), in both runs. Nothing is lost: an operator invites again.

**Cause.** The ledger drops a ticket once the leader's wall clock is past its date, so that no clock can bring an expired one back.

**Fix.** While its own clock would end a ticket, the leader asks the other voters the time, and dates its entries no later than a second clock shows (`council/clocks.rs`).

**Cost.** Motions wait for one round trip when a ticket expires. If every other voter in contact has its clock behind, a ticket lasts until the fleet's age ends it, as it did if one of those led.

**Why no program can mend it for an only voter.** Take an only voter whose wall clock gains 8 days while its steady one stands still, and then loses them. Either it slept for 8 days and its clock was then put back wrongly, or its clock was wrong and was put right.
It sees the same in both. In the first the ticket has expired and must stay dead (X2), and in the second it must work. To go by the fleet's age alone, or to drop only by that, lets the expired one in. We keep the choice that refuses.
