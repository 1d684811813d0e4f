# After an outage, a fleet refused valid edits at its ordinary load

- Class: promise
- State: mended
- Found by: runs of 600 real peers through outages
- Cases: none
- Test: `make real-overload`; `scenarios/starved-hub.toml`; `slow_requests_are_spread_over_turns_in_their_order` in `crates/node/src/engine/share.rs`

**How it showed.** 66,149 and 413,126 edits were refused as `busy` in two runs, and the slowest hundredth of saves took 2 s.

**Cause.** Peers that were catching up counted as overloaded, and a hub counted for all beneath it. Every member then held each edit for up to two seconds, and refused the rest.

**Fix.** [The rule is gone](../no-rule-for-the-fleet.md). A turn also took all waiting requests, however long they were. It now takes them for 50 ms.

With the only hub stopped for 99% of the time, ten real peers had 9,957 of 47,000 edits rejected. They now have none, and `delay_p99` is 12.5 s where it was 7.5.

**Cost.** Nothing slows a fleet that is past its highest rate, so its delays grow.
