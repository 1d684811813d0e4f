# The council decided nothing for 37 minutes while its leader was starved of processor time

- Class: hang
- State: open
- Found by: the check from outside, seed 46 at 88f13e35
- Cases: none
- Test: none shows it. `the_council_grows_again_from_one_voter_through_a_one_way_partition` in `rigs/lab/tests/simulated/crews.rs` is its control, and passes

**How it showed.** As `comes-back`. The only voter had removed all the others. As they returned and the council was to grow, a one-way partition silenced it for up to 80 s of its clock. There was then no checkpoint for 37 minutes.
It ended by itself, 7 minutes after the typing had, and no text was lost.

**Cause, as far as the record shows.** The clocks ran 20 times as fast, on a machine with a load of 200 on 32 cores. Once the council had been silent for 45 s, old copies spread, and all that was typed beside them was stranded too: 4,270 changes on that voter in the end.
Each refresh and merge goes through all of a document's. The voter's median time to save an edit rose from 40 ms to as much as 1.9 s, which is 39 s of its clock, and its edits took up to 15 minutes of its clock to show on a shipmate.
With a second voter seated, every decision needed it. So the silence made work that kept the council silent. The record has neither voters nor waits, so this is not proved.

**Tried.** The same steps in the simulator, where work takes no time: the council grows, in all six runs. Nothing was changed. Refreshes and merges are paced by their size, and not by the time that they take, which the protocol cannot see.
