# A forged ledger can swell every peer's ledger for good

- Class: security
- State: partly mended
- Found by: an independent attack on the signed epochs
- Cases: `liar_bloats_the_ledger`
- Test: `no_forged_epoch_has_a_longer_reason_than_an_operator_may_give`, `one_member_can_change_no_part_of_a_signed_ledger`, `crates/protocol/src/ledger/tests/rations.rs`

**How it showed.** A member with a changed program sent a removal whose reason had 30 MB. It was sealed into every ledger, and each ship and newcomer had to fetch it, also after the revocation.

**Cause.** Only the council checked the length of a reason, in a motion.

**Fix.** Every reader does, for each new epoch, and names the sender of a longer one.

**Cost.** None.

**Tried.** Only on paper. A liar can reach the same size with many epochs or claims, or with long lists and names in the other unsigned parts. A limit on one update would shut out a ship that has been away for long,
and the liar would send many small ones. A limit on the whole ledger would let it stop every true epoch, its own revocation included. Since [two voters sign each state](ledger-is-not-signed.md), nobody can add an epoch or a claim by a forged ledger.

**Claims and changes of folder** are the two things that one member can add for ever. Each now costs it ten seconds of the fleet's age, and a claim one more for every 100 bytes. A member that is six hours in debt waits.
So it adds at most 19 MB at once and 9 MB a day after that, until it is revoked. An honest member would have to claim 2 MB, or 2,000 times, within six hours.

**Independent reading.** On real peers, a removal and a restoration with reasons of 1,024 bytes spread. Longer ones were refused at the command, counted in bytes, so no honest epoch has one.
