# Past its highest rate, a fleet's backlog and memory had no bound

- Class: promise
- State: partly mended
- Found by: runs of `headroom` on real processes
- Cases: none
- Test: `make real-overload`; `the_word_reaches_all_in_contact_and_ends_with_its_cause_or_with_the_contact` in `crates/protocol/src/network/overload.rs`; `no_edit_of_a_socket_overtakes_one_that_was_refused` in `crates/node/src/engine/pacing.rs`

**How it showed.** 32 real peers on one core were asked for 3,000 edits a second (`scenarios/overload.toml`). `memory_multiple` reached 271, and they had not caught up three minutes after the load.

**Cause.** Each peer took its clients' edits as fast as it could save them, whatever became of them afterwards.

**Fix.** A peer that falls behind with its processor full says so along the tree, and all in contact [slow their clients down](../back-pressure.md).

**Cost.** While a quarter of the members are overloaded, everyone's saves take up to two seconds longer. A program that sends ahead on a socket can get `busy`. There is one more message on the wire.

**Left.** That scenario now keeps its multiple under 2, but delays still reach two minutes, and one run of two had not finished cleaning up at the end. Edits are counted and not weighed, so a few huge ones each second are not slowed. `headroom` on 600 peers has not been run again.
