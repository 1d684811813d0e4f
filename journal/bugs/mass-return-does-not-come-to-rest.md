# After eight of nine members returned at once, the fleet did not come to rest

- Class: hang
- State: partly mended
- Found by: the check from outside, seed 647466719 with folders, at b400a554
- Test: `a_claim_on_what_the_leader_holds_alive_waits_for_the_cut_and_is_denied` in `crates/protocol/src/council/tests/claims.rs`

**How it showed.** As `F1/comes-back`. The only voter removed all others, who were admitted again within six seconds, while all nine typed and mishaps struck.
For four real minutes, peers went from `member` to `rejoining` again and again with no new epoch, and one had 3,400 edits stranded. `stable` stayed at 120 while `checkpoint` went to 217.
Half an hour after the typing had stopped, on the peers' clocks, seven still had stranded edits, and three then gave no answer within 8 s. The run also broke T3, by edits that had no report yet. No edit was lost.

**Cause.** That run was not traced. The machine had a load of 100 on 32 cores, and clocks ran 20 times as fast. Each late claim seems to strand what was typed on the text before it, so slow returns breed more of them.

**Fix.** `scenarios/mass-return.toml` shows that way of it in the simulator. [Claims there no longer kill each other](../claims-in-a-slow-fleet.md).

**What is left.** That scenario comes to rest, but takes 8 to 16 minutes, where its bound is under 7.
