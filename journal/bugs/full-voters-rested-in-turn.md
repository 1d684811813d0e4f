# Two voters whose disks were nearly full rested in turn, and never met

- Class: hang
- State: mended
- Found by: an independent tester of the disk fixes, on real peers
- Cases: `two_full_voters_rest_in_turn`
- Test: all of `rigs/lab/tests/simulated/full_disks.rs`

**How it showed.** Others' edits had filled both voters' volumes. Each was up for 90 s in every 390, never with the other. So no checkpoint came, and neither got its space back.

**Cause.** [Every rest](others-edits-fill-the-disk.md) was equally long.

**Fix.** A rest takes two to eight minutes, by chance, and ends sooner at each quarter of an hour by the wall clock. So peers whose clocks agree wake together.

**Cost.** One rest can be three minutes longer. A full peer looks a little more often. Voters whose clocks disagree by a minute still meet only by chance: two in some twenty minutes, and three in hours.

**Independent reading,** before the quarters of an hour. Three full voters on real peers, at twenty times the pace. Two fleets were well after 21 and 26 minutes of their time, and one was not after 133. A fourth, whose folders were copies, was not after 200.
Two of three do not suffice: a rest ends in a restart, after which a voter [waits for both others](../../docs/council.md#the-limits). To stay up for the third would hold up a voter's site for most of the time, so that was not done.
A lone full voter was well within five minutes, with one document of 2 MB, 18 of them, and 60 of 600 kB.

The tests draw only the rests, and run no peer, since `--clock-scale` does not speed up the wall clock. If three need a minute together, 3% of fleets take over an hour, against 86% by chance alone.

**Second reading.** The quarters of an hour were tried only in a model. Clocks 20 s apart do as well as equal ones, but at 30 s, 63% of fleets lack a minute together after an hour.
`two_full_voters_rest_in_turn` holds within a minute or mostly sticks, with or without this fix. Each rest doubles the supervisor's back-off, which is in real time, and at twenty times the pace its 30 s outlast every rest from the eighth on.
The voters then keep step. At the true pace a full stay resets it. The earlier reading ran at that faster pace too.

**Mended since.** A full peer [stops relaying, and goes on voting](../council-stalls.md#full-voters). The rests by chance and the meetings are gone.
