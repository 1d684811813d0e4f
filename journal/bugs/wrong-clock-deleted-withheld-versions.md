# A wrong clock ended the week in which a thief's wipe can be undone

- Class: lost
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `wrong_clock_deletes_withheld_versions`
- Test: `withheld_versions_go_after_a_week_of_the_fleets_age_whatever_the_clock_says`

**How it showed.** An operator's clock was a month ahead for some minutes. After the revocation, `restore --before` had nothing.

**Cause.** The week went by that laptop's wall clock.

**Fix.** It goes by the fleet's age, from the first entry of the ledger that comes after the erasure. The age that a ship has when a shipmate hands it the order may be weeks old, so that one does not count.

**Cost.** The age moves only with the ledger. In a fleet where nobody writes, or on a laptop that is away, erased versions stay hidden on disk for longer. Those that an earlier build withheld get a new week.
