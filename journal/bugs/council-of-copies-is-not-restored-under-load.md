# Under heavy typing, a council of five copies was not restored

- Class: promise
- State: mended
- Found by: the check from outside, seeds 1644640 and 5603372, and 7835324 with folders, at d8b544b4
- Test: `an_order_to_restore_goes_on_from_the_last_one_only_if_it_follows_at_once` in `rigs/lab/tests/simulated/lost_council.rs`

**How it showed.** As `comes-back`. All five voters were put back from copies while nine peers typed. An operator asked to restore the council for half an hour on the peers' clocks, in tries of 160 s, and none ended.
Thousands of edits were stranded meanwhile. Each run also broke `one-order`, by edits that had no report yet: none is made before the council is back.
Two of the runs were starved of processor time, and the third ran at a load of 60 on 32 cores. With three voters, in `backups_of_three_days`, it failed only when starved.

**Cause.** In the record of seed 5603372, a save's median went from 2 ms to between 200 and 460 ms once old copies were exchanged. That is 4 to 9 s on the peers' clocks, and a voter's answer crosses several peers twice.
A restoration needs nine answered rounds, which then do not fit in one request. Each new request began the count again, so no number of them could end.

**Mended.** An order that follows the last at once goes on from its count. And a link rests for twice its peers' lag between old copies, as refreshes already did.

Seed 5603372 then passed on real peers, with that fault, in 93 s at a load of about 150 on 32 cores. It was run once, on a dev build. What each of the two changes gains by itself was not measured.
