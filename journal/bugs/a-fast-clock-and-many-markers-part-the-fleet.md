# On a fast clock, a fleet with many markers falls apart and stays so

- Class: hang
- State: open
- Found by: `three-days.toml` on 43 hosts at 5d386a62, at 25 edits a second on a clock 80 times as fast
- Cases: none
- Test: none

**How it showed.** A silent peer held up cleanup, and markers grew. From about hour 9 every peer was catching up without end. At hour 24 a station had 3.6 million markers and reached 6 of 600 members. A hub ran at a whole core, and measured round trips of up to 75 s. Authors were slowed, which did not help. The run was stopped, so its texts were not checked.

**Cause,** from two profiles of five seconds. A hub spent 18% of its time building views again for late edits, 18% reviewing seals, and 17% making net changes. Its shipmate spent 39% on seals.
We infer that long turns let links time out, and that each catch-up then brings more late edits and seals. A real second is 80 on that clock. Whether the same happens at true speed, with ten times the markers, has not been run.
