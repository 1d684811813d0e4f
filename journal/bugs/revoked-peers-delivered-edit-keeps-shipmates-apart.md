# Shipmates showed different texts if a revoked peer's edit was stranded aboard, and the fleet had it

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `a_revoked_peers_text_leaves_an_old_copy_though_the_fleet_has_the_edit_before` and `shipmates_agree_on_an_order_though_a_revoked_peers_delivered_edit_is_stranded` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** As `APART`, for as long as the council was out of reach. In voyage 771208272 one laptop went on showing a revoked peer's text, and its shipmate did not. In 6640850 two showed their own edits in different orders.
The first repeats on real peers. The second needs two edits that cross, and was seen only in the simulator.

**Cause.** Only those of a revoked peer's edits are void that no cut has, and two places asked something else. The refresh asked it of a span of several edits, of which a cut had the first.
The merge took all of them for void, and a peer that holds void text keeps its own order.

**Fix.** Both go by what the newest cut lacks.

**Cost.** None.
