# Two crews in reach of each other took four minutes to link

- Class: promise
- State: mended
- Found by: the fuzzer's voyages, in seed 3725480444
- Test: `a_removed_crew_soon_finds_a_ship_that_comes_into_reach_after_a_long_outage`

**How it showed.** As `APART`. A removed crew at a metered site and a crew of members came into reach of each other, and of nobody else, on 12 kbit/s. Their first exchange came after 240 s, which is the voyages' limit. Nothing was lost.

**Cause.** A metered site is not called, and its own search for absent members slowed to one call in five minutes. Most of those went to candidates that it was calling anyway.

**Fix.** In a fleet of up to 16 members, a metered peer with no parent searches every 30 s, and leaves its candidates out. In a larger one a blind search takes too long at any price that a camp can pay.

**Cost.** Two more calls a minute during an outage, in such a fleet.

**A sibling.** In voyage 3916486002 the ship had been removed too, and did not know. It left the calling to the metered crew, which by its newer roster could not take the ship as a parent. They never linked.
A peer in a minority now calls back a removed, metered caller that has a newer roster.
