# A long turn passed for a sleep, and began every feed again

- Class: hang
- State: mended
- Found by: a review of the design
- Cases: none
- Test: `a_peer_that_stands_still_is_sent_nothing_again_and_is_not_fresh_until_it_is_told_so` in `rigs/lab/tests/simulated/outages.rs`

**Cause.** After a gap of 45 s and twice its lag, a peer subscribed again on every link, and dropped the bases that it had in hand. On a clock 80 times as fast that is half a second.
So a slow peer, and each of its neighbours, did the same work twice.

**Fix.** A gap only ends freshness. The peer asks each neighbour a numbered question, and believes what it is told after the answer. The feeds go on.

**Not chosen.** To count the gap from the end of the last poll. A process can be stopped inside a poll too, and would then call its documents fresh.

**Cost.** Two more messages on the wire.
