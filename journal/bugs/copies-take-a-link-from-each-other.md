# Two copies of a folder took a slow link from each other before either could use it

- Class: hang
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `two_copies_take_turns_at_a_slow_link` in `rigs/lab/tests/simulated/administration.rs`

**How it showed.** Fuzz seeds 345308410, 400351317 and 400359020: "the two keep changing the roster". It changed only twice, but the mark of the dispute came over 300 s after the copy's storage id.
With 0.7 or 1 s of latency, 11 of the test's 40 timings had no mark after 300 s.

**Cause.** A parent keeps one link for each key, so each copy's join ended the other's. And packets for a key go to whoever spoke last, so each copy got the other's welcome and segments, and answered with a reset.

**Fix.** A join says whether its sender knows of a twin. Of two that do, the one with the link keeps it for a minute, and the one that is refused asks nobody for as long. Neither resets a session
that it does not know, unless that has stalled. An ordinary restart knows of no twin, and never waits. All 80 timings, now up to 2.5 s of latency, are in time. With the turns alone, 32 were late.

**Cost.** A byte in each join and welcome. While two copies run, each may be out of contact for a minute at a time.

**Independent reading.** By reading only. A twin that has died holds the link for a minute at most, and a restart never waits. The one that is left goes on keeping quiet for a minute after each refusal, until it is restarted as the manual says.
