# The target refuses edits again, and its hubs take 30 MiB more

- Class: promise
- State: partly mended
- Found by: `target.toml` on 16 hosts, at b5f3b795
- Cases: none
- Test: `scenarios/starved-hub.toml`

**How it showed.** Three runs of three refused edits as `busy`: 26,482, 13,658 and 649. The largest peer took 187 to 199 MiB, and `steady_p99` was 11 to 22 s.
Three runs of f6d0a51f and its draft refused none, with 154 to 166 MiB and 4 to 6 s. One of those gave the hubs priority. 5d386a62 had 246 MiB and refused 472. No saved edit was lost. [The journal](../where-the-time-goes.md#every-run-of-the-target) has each run.

**Cause.** Not traced, and the hosts may be part of it. Two changes between those commits touch a hub at its peak: b5a177b7, which counts its queues anew, and the notes of conflicts (495e1954 and a638d5b4), which add hidden changes.
Run f6d0a51f, b5a177b7 and b5f3b795 in turns on the same hosts.

**Fix.** The refusals came from the rule that slowed the fleet, and [that is gone](../no-rule-for-the-fleet.md).

**Left.** The hubs' memory: [141 MiB at 374215a8](../returns-at-full-size.md), where the bound is 128.
