# Three of seven runs with folders missed a time limit under load

- Class: hang
- State: open
- Found by: the check from outside with `--folders`, seeds 345171141, 345171143 and 345171145, at b5f3b795
- Test: none, since it needs a starved machine, and no seed fixes the timing

**How it showed.** Twice as `F1/comes-back`: removals were carried out late in the 90 real seconds of peace, and the removed were not back at their end. In 345171141 those had been asked for three minutes before.
Once as `X3/crowd-shuts-nobody-out`: a new client's request timed out. No edit was found lost. Eight runs without folders, at the same time, passed.

**Cause.** Not traced. The load was 60 to 170 on 32 cores, and a run took three to six minutes where it should take one. That starvation is the whole cause is not shown.
They are like [a slow return](mass-return-does-not-come-to-rest.md) and [a crowd on a busy peer](crowd-holds-up-a-busy-peer.md).

**Measured since,** in 216 simulated fleets whose syncs suddenly take 3 to 70 s. A motion is decided after 12 syncs' time at the median with syncs of 3 or 11 s, after 25 with 22 s and after 40 with 33 s.
With 44 s, a third decide nothing within an hour. Links fail before their ends have learnt their lags, and the tree forms again and again. A lag that jumps to its full length at the second stall, instead of doubling,
changed those times by 10 to 20% either way, and was not kept. A peer whose packets wait for its disk would have to go on acknowledging.

**Again at dc5297b0,** in 2 of 20 runs from 914000, on a load of up to 110. In 914004 all five voters were copies, and in 914015 the only voter was. In both, `restore-council` had not ended after 90 real seconds, which is half an hour on the peers' clocks.
The record has no `waits`, so the cause is by reading. Each of its nine rounds of listening lasts three times the worst slowness that any member has lately shown. That gives half an hour for a stall of three real seconds, and 914015 had pauses and slow disks throughout.
It is [the known cost](restored-beside-slow-voters.md) of not giving up a living council. To shorten the rounds when every voter has answered was not built: a copy's roster may lack the voters that are starved, and the fleet would fork.

Seed 345171141 passed once at dc5297b0, at a load of about 55.
