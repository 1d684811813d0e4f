# Under heavy typing, a council of five copies was not restored

- Class: promise
- State: open
- Found by: the check from outside, seeds 1644640 and 5603372, and 7835324 with folders, at d8b544b4
- Test: none

**How it showed.** As `comes-back`. All five voters were put back from copies while nine peers typed. An operator asked to restore the council for half an hour on the peers' clocks, in tries of 160 s, and none ended.
Thousands of edits were stranded meanwhile. Each run also broke `one-order`, by edits that had no report yet: none is made before the council is back.
Two of the runs were starved of processor time, and the third ran at a load of 60 on 32 cores. With three voters, in `backups_of_three_days`, it failed only when starved.

**Cause.** Not traced. A round of listening counts only if most voters answer, and all begins again after a stall. Peers that exchange and merge old copies every few seconds may be too slow for that on a clock that runs 20 times as fast.
