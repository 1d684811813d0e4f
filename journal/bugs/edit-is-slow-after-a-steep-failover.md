# After a steep failover during an import, an edit could take over a minute

- Class: promise
- State: mended
- Found by: not recorded
- Cases: none
- Test: `an_edit_passes_what_had_set_out_whenever_a_steep_failover_comes` in `rigs/lab/tests/simulated/priority.rs`

**How it showed.** `an_edit_passes_what_had_set_out_before_a_steep_failover` failed when commits got their second sync, and passed again when
[the simulated disk changed](../changed-checks/disks.md). With the fall from 352 to 2 kbit/s moved over forty moments, an edit to an open document took over 60 s at eleven, and at worst 116 s.

**Cause.** After a cut in its rate, a session pauses until its own packets have left the modem's queue, and takes the delay that remains for another sender's. It counted only the data in flight.
But that queue was full of its probes and acknowledgements, and of data that it had presumed lost. So it took its own ten seconds of queue for a TCP transfer's, and competed with
that: for minutes it sent two or three times what the link carried, and each lost keystroke cost another round of the queue.

**Fix.** The pause counts all that was sent since the newest packet that is known to have arrived (`Feedback::later_bytes`). The test was the expected failure, at the same limit.

**Cost.** After a fall to 2 kbit/s behind a queue of a minute, data may pause for longer.

**Independent reading.** Read, and run at all the 200 moments of the former expected failure. All pass.
