# Python's `watch` waited twice its patience for a frozen peer

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: a peer that is frozen during a watch; a consumer that is busy for longer than the patience
- Test: `test_a_running_watch_counts_a_frozen_peers_silence_against_its_patience`

**Cause.** The patience began only once a ping had timed out. The library also pinged while the consumer was busy, and could not read the answer behind a full queue.

**Fix.** The patience counts from the last sign of life. `watch` pings once in each quiet second, and only while it waits.
