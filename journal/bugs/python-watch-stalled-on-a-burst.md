# Python's `watch` stalled beside a sound peer

- Class: hang
- State: mended
- Found by: an independent test of the clients
- Cases: `python_watch_stalls_on_a_burst`
- Test: `test_a_watch_reads_on_while_its_pong_waits_behind_a_burst`

**How it showed.** Under bursts of 200 appends it yielded nothing until its timeout.

**Cause.** It read nothing while it waited for a pong. `websockets` stops reading at 16 queued messages, so a pong behind those never came.

**Fix.** It reads on, and any message is a sign of life.
