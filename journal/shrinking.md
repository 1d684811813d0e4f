# A failing seed is kept as its steps

**Problem.** A seed's choices all come from one row of random numbers, and how many a move uses depends on what it finds. So any change to the protocol gives the seed another history,
and a failure had to be read from a trace of hundreds of moves, and scripted by hand.

| Option | |
|---|---|
| Record every call to the `Fleet` | Argued only. Positions and texts are wrong once an earlier edit is left out, and each of forty moves would need its own repair. |
| Give each step a seed of its own | Argued only. The simplest, but every seed would get a new history, the first 600 that the tests run among them. |
| **A step names its move and its peer, and where in the seed's row its numbers begin** | Chosen. Seeds keep their histories, and the moves did not change. |

Shrinking leaves out halves, then quarters, down to single steps, from the end. The step before takes over their waits, so that the rest keep their times.
Playing adds the calms that an ending and the verdict need, so no list of steps fails for lack of one. A shorter history counts only if its first failure has the same words, numbers aside.

With the rule `VisibleAnchor` dropped, the first seed that fails went from 581 steps to 4. One of those is the removal races, which hide many edits. `cargo test --test simulated a_planted_bug -- --ignored --nocapture` repeats that.

**A wrong guess.** The last calm was taken for one step. It has a whole storm inside it, which was then played twice. The test that a recorded seed plays to the same counts caught that.

**Limits.** Only the usual seeds have steps: voyages, backups and corrections do not, so `voyages.rs` still pins some seeds. The removal races are one step. The fleet and the network's losses still come from the seed,
so a history that hangs on one packet's timing can be lost with a change to the protocol, and any history with a change to how fleets are drawn.
