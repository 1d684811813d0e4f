# A fleet with no fast site is still behind long after a surge

- Class: hang
- State: mended
- Found by: an independent reading of the project's record
- Cases: none
- Test: `a_load_that_no_branching_tree_can_carry_makes_chains_for_as_long_as_it_lasts` in `crates/protocol/tests/network/shape.rs`

**How it showed.** Simulated, `surge-without-hubs.toml` lacked saved edits ten minutes after the load had ended, though half of its uplinks were idle.

**Causes.** No relay had fewer than two children, so none was sent over half of an uplink. Nobody moved, since every link was always in a transfer. And being behind made more work:
net changes, previews and segments repeated text that their receivers had, and seals added a third.

**Fix.** Chains, journals that are kept meanwhile, and supply links. [The journal](../using-every-uplink.md) has each with its figures.

**Cost.** A strained fleet has more hops, and longer journals. The survey and the join have new fields.
