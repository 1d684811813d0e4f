# A link paused for good, while both ends called it alive

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz`, seed 397, after a change to the protocol had given it a new history
- Cases: none
- Test: `the_answers_to_pings_do_not_lengthen_a_pause` in `crates/protocol/src/network/session/congestion.rs`

**How it showed.** A peer that had been frozen in mid-handshake had 454 bytes queued for its parent for two hours, in full contact. So it never subscribed, and got no edits.

**Cause.** At a sign of congestion a session pauses until what it has in flight has drained, and works that time out anew at each acknowledgement. The freeze had left a measured rate of a byte or so a second, and a queue of 35 s.
So the answer to each ping, every 25 s, set the end of the pause 69 s ahead.

**Fix.** The answer to a packet that left during the pause can only shorten it.

**Cost.** None was seen.
