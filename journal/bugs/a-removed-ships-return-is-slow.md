# Returning ships' edits take two to three times as long as they need

- Class: promise
- State: open
- Found by: an independent test at full size
- Cases: none
- Test: none is expected to fail. `scenarios/target.toml`, on 1,500 real peers, measures it but has no bound for it. [Its last run](../returns-at-full-size.md) gave 8.3 s, where the must is 8

**How it shows.** Among 1,500 real peers a removed ship's edits took 13.5 s, against a floor of about 4. When a hundred ships returned, the slowest hundredth took 5.5 s, against 2.

**Cause,** by reading. The ship waits for fresh documents and a random delay before it claims, and each of its laptops is admitted by itself. The hub offers every change to every child on one thread.
