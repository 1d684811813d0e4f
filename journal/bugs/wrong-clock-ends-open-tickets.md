# A leader's clock that is far ahead for a moment ends open tickets for good

- Class: promise
- State: cannot be mended
- Found by: a tester, at 88f13e35
- Cases: none
- Test: `known_issue_a_leaders_clock_that_is_far_ahead_for_a_moment_ends_open_tickets` in `rigs/lab/tests/simulated/newcomers.rs`

**How it showed.** A ticket was good for 7 days. The leader's clock was 8 days ahead for 6 s. The unused ticket was then refused as "unknown, expired or used up" (M10, F11), in both runs. Nothing is lost: an operator invites again.

**Cause.** The ledger drops a ticket once the leader's wall clock is past its date, so that no clock can bring an expired one back.

**Why both cannot hold.** Take an only voter whose wall clock gains 8 days while its steady one stands still, and then loses them. Either it slept for 8 days and its clock was then put back wrongly, or its clock was wrong and was put right.
It sees the same in both. In the first the ticket has expired and must stay dead (X2), and in the second it must work. To go by the fleet's age alone, or to drop only by that, lets the expired one in. We keep the choice that refuses.

A larger council could ask a majority of its clocks, and so outvote one that is wrong. That would be a new step in the protocol, and was not built.

**A second attempt.** In b89b526f the leader asked another voter the time before it let a ticket expire. `promises-short` then admitted a newcomer on an expired ticket. By reading, the leader went by an answer that was up to two minutes old. That is the worse fault, so it was taken out.
