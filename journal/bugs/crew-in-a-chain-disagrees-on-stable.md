# A removed laptop refused every base from a shipmate that had not said how far it had purged

- Class: promise
- State: mended
- Found by: the fuzzer
- Cases: none
- Test: `what_one_removed_laptop_has_from_the_shore_passes_along_a_chain` in `rigs/lab/tests/simulated/chains.rs`

**How it showed.** As `APART`, in voyage 316954542, which has another history by now. Four removed laptops were in contact, with no council in reach. One had brought the shore's edits. The second took them, and the other two did not for the eight minutes that the
outage lasted. The third counted `unfit base` 22 times. Stranded edits still passed. Nothing is lost: with `APART` excused, the voyage runs to its end and passes.

**Cause.** A removed peer names its stable checkpoint only when it subscribes (`crew-agrees`), and that checkpoint could rise without a new subscription.

1. The first laptop names 19 to the second, before it has sent its ledger.
2. The second notes 19, but its own ledger has only 17 as stable, and `Stability::read` takes the lesser. It subscribes again, and names 17 to the third.
3. The ledger comes 52 ms later. The second now goes by 19, and takes bases that are purged that far. No further edit has died, so nothing makes it subscribe again.
4. The third goes by 17. `purge_for` refuses each base that is purged to 19, and waits for a word that never comes.

The refused base ends the third's subscription, not the second's. The rule is as it was at 88f13e35.

**Fix.** A peer that defers subscribes again when the checkpoint that it goes by rises (`Stability::read`), and no longer when a crewmate merely names a later one.

In the script, the first laptop is admitted and removed once more, after a cleanup, while the other two have read only of its first removal. Only then do they take its word before its ledger.

**Cost.** None: the one subscription comes later.

**Independent reading.** Reading found no fault. At 2eaeb763, 300 fresh voyages from 145132051 pass, and three cases of returns hold on real peers. This history itself was not tried on real peers.
