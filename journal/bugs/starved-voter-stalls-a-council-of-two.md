# The council decided nothing for 37 minutes while its leader was starved of processor time

- Class: hang
- State: mended
- Found by: the check from outside, seed 46 at 88f13e35
- Cases: none
- Test: `voters_that_get_a_turn_only_every_two_minutes_decide_in_the_end` in `rigs/lab/tests/simulated/elections.rs`, and `gaps_in_a_row_are_lag_and_sleeps_are_not` in `crates/protocol/src/network/lag.rs`

**How it showed.** As `comes-back`. The only voter had removed all the others. As they returned and the council was to grow, a one-way partition silenced it for up to 80 s of its clock. There was then no checkpoint for 37 minutes.
It ended by itself, 7 minutes after the typing had, and no text was lost.

**Cause, as far as the record shows.** The clocks ran 20 times as fast, on a machine with a load of 200 on 32 cores. Once the council had been silent for 45 s, old copies spread, and all that was typed beside them was stranded too: 4,270 changes on that voter in the end.
Each refresh and merge goes through all of a document's. The voter's median time to save an edit rose from 40 ms to as much as 1.9 s, which is 39 s of its clock, and its edits took up to 15 minutes of its clock to show on a shipmate.
With a second voter seated, every decision needed it. So the silence made work that kept the council silent. The record has neither voters nor waits, so this is not proved.

**Tried.** The same steps in the simulator, where work takes no time: the council grows, in all six runs. Nothing was changed. Refreshes and merges are paced by their size, and not by the time that they take, which the protocol cannot see.

**Again, with more voters.** Seed 715610237 at 14b8a757, under a load of 200 to 350, had no checkpoint for 60 minutes, the last 27 with every disk working. Each voter ashore had 1,671 stranded changes in the end.
In the last 18 minutes nobody typed and no voter's status changed. Yet in each five minutes every voter took 10 to 50 s of its clock over some read, and one other laptop 100 to 150 s over most. Then 40 ledger entries came within two minutes.
With its folders in memory the seed passed. The record does not tell the processor from the disk, and has no elections.

In the simulator, five voters that each run for 0.1 s in every 1 to 45 s always decided after their leader's restart. From 10 s on it took 14 such turns, so over ten minutes at 45 s. A return takes several decisions.
With a turn every 120 s they decided nothing in two hours, and why was not traced. That fits the silence, and does not prove its cause. No fix was tried.

**Mended since.** A turn of over 45 s passed for a sleep, so a peer that was always that slow never learnt its lag, and its neighbours kept dropping its links.
Such a gap now counts as lag if it begins within a quarter of its length after another, and is under five minutes. A laptop that wakes for a moment in each hour learns none.
Refreshes also wait for twice the lag. The simulator cannot show what that gains, since work takes no time there, and the overloaded runs were not repeated.
