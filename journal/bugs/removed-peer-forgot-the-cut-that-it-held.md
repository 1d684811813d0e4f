# A removed peer took a shipmate's delete for its own side's, though the cut that it held showed a rival

- Class: wrong
- State: mended
- Found by: the fuzzer, in seed 2880009070 at 4dcb0fb
- Cases: none
- Test: `a_shipmates_delete_is_a_rival_if_the_cut_that_a_removed_peer_holds_has_it_and_lacks_the_edit` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A removed peer got a cut from a shipmate. That had the shipmate's delete of an anchor, and not the peer's edit there, which the shipmate then handed in.
In the seed cleanup took the marker, and the report was `unchecked`. In the test the marker stays, and it was `exact`. Both should be `moved`.

**Cause.** [A delete that a cut has without the edit is a rival](checker-refutes-a-true-unchecked.md). The peer asked that only of the ledger's newest cut, which had both by the time that it returned.

**Fix.** It asks the cut that it holds too (`Absence::own_side`). The checker is unchanged.

**Cost.** One more pass over the own side's deletes, whenever those are gathered.

**Independent reading.** By reading alone: the held cut can only take a delete off the own side, and only if it lacks an own change that names the same text. Nothing was found.
