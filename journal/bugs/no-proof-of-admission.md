# A ship believes no member that it has not heard of

- Class: promise
- State: open
- Found by: the audits of 0d7b917
- Cases: `newcomer_and_cut_off_ship_never_sync`, `newcomer_on_a_cut_off_ship`, `ship_outlives_its_contacts`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A newcomer and a ship that was cut off before it joined exchanged nothing. A ship whose contacts had all been replaced never came home. The story `newcomer` shows the first too.

**Cause.** A key that the ship's roster lacks is a stranger, and its ledger is not read.

**Tried.** Nothing yet. An operator's signature on each admission would be a proof that an older roster can check.

Fuzz seed 987618546 failed for this at 9b56c233: the founder was cut off while the only member that it knew admitted another and was retired. The judge is right, and has no excuse for it.

A fix for most of this is [written, and not yet merged](../signing-not-yet-merged.md).
