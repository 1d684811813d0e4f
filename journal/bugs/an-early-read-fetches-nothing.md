# On a metered link, a read within five seconds of a packet does not fetch what is held back

- Class: promise
- State: open
- Found by: an independent test of the promises
- Cases: the shore appends to a closed document, and the metered peer reads it one and two seconds later
- Test: `known_issue_a_read_just_after_a_packet_fetches_what_is_held_back` in `rigs/lab/tests/simulated/metered.rs`, which is expected to fail

**How it shows.** Both reads are old, against L11. The third or fourth is current.

**Cause.** By reading, `Replication::follow_held_back` pings the parent for a newly opened document only once those five seconds are over.

**Left to try.** Ping in either case, and measure what that costs `huts`.
