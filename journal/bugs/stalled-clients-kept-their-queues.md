# Clients that never read filled the memory, and kept their places for good

- Class: crash
- State: mended
- Found by: an independent test of the system's limits
- Cases: none
- Test: `sockets_that_never_read_share_one_bound_and_one_that_reads_stays`, `a_client_that_stalls_in_a_body_or_stops_reading_loses_its_place`

**How it showed.** 200 sockets that never read took 100 MiB for each 10,000 edits. A client that stopped in a body, or in reading an answer, was still connected after 12 minutes.

**Cause.** The bound of 64 MiB was for each socket, and only headers had a time limit.

**Fix.** All sockets [that have stalled](reading-sockets-were-closed.md) share that bound, and those that lag most are closed first. A text that goes to many counts once, or one paste would close every tab. A write or a body that makes no progress for ten minutes ends its connection.

**What is left.** Answers over plain HTTP are not counted in that bound. Each is kept for ten minutes at most.
