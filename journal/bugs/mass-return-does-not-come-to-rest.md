# After eight of nine members returned at once, the fleet did not come to rest

- Class: hang
- State: partly mended
- Found by: the check from outside, seed 647466719 with folders, at b400a554
- Test: `a_claim_on_what_the_leader_holds_alive_waits_for_the_cut_and_is_denied` in `crates/protocol/src/council/tests/claims.rs`. `known_issue_eight_ships_with_slow_disks_take_over_400_s_to_return` in `rigs/lab/tests/simulated/scenarios.rs` is expected to fail

**How it showed.** As `F1/comes-back`. The only voter removed all others, who were admitted again within six seconds, while all nine typed and mishaps struck.
For four real minutes, peers went from `member` to `rejoining` again and again with no new epoch, and one had 3,400 edits stranded. `stable` stayed at 120 while `checkpoint` went to 217.
Half an hour after the typing had stopped, on the peers' clocks, seven still had stranded edits, and three then gave no answer within 8 s. The run also broke T3, by edits that had no report yet. No edit was lost.

**Cause.** That run was not traced. The machine had a load of 100 on 32 cores, and clocks ran 20 times as fast. Each late claim seems to strand what was typed on the text before it, so slow returns breed more of them.

**Fix.** `scenarios/mass-return.toml` shows that way of it in the simulator. [Claims there no longer kill each other](../claims-in-a-slow-fleet.md).

**What is left.** That scenario comes to rest, but takes 8 to 16 minutes, where its bound is under 7.

One run each at 0.13.0 took 13.7 minutes as it is, 8.2 with links that never stall, and 2.2 with ordinary disks. So it is the syncs on the way of each claim that must be fewer. No change has been tried for that.
