# A removed laptop refuses every base from a shipmate that has not said how far it has purged

- Class: promise
- State: open
- Found by: the fuzzer
- Cases: none
- Test: none yet. Voyage 316954542 showed it, on a commit that has since been rebased, and now has another history.

**How it showed.** As `APART`. Four removed laptops were in contact, with no council in reach. One had brought the shore's edits. The second took them, and the other two did not for the eight minutes that the
outage lasted. The third counted `unfit base` 22 times. Stranded edits still passed. Nothing is lost: with `APART` excused, the voyage runs to its end and passes.

**Cause.** A removed peer names its stable checkpoint only when it subscribes (`crew-agrees`), and that checkpoint can rise without a new subscription.

1. The first laptop names 19 to the second, before it has sent its ledger.
2. The second notes 19, but its own ledger has only 17 as stable, and `Stability::read` takes the lesser. It subscribes again, and names 17 to the third.
3. The ledger comes 52 ms later. The second now goes by 19, and takes bases that are purged that far. No further edit has died, so nothing makes it subscribe again.
4. The third goes by 17. `purge_for` refuses each base that is purged to 19, and waits for a word that never comes.

The refused base ends the third's subscription, not the second's. The rule is as it was at 88f13e35.

**Tried.** No fix, for lack of time. A peer that defers should subscribe again whenever the checkpoint that it goes by rises, as it does in `agree_with_crewmate`.

One script did not show it. The member that told two laptops of their removal carried a request for admission to the council, so one of them was a member again and the stable checkpoint stood still.
A script needs three removed laptops, of which the first was removed after a later cleanup than the other two have read of, and reaches the third through the second.
