# An expired ticket worked again when a clock was put back, and wrote an entry at each knock

- Class: security
- State: mended
- Found by: the audits of 0d7b917
- Cases: `expired_ticket_comes_back`, `expired_ticket_writes_the_ledger`
- Test: `a_ticket_expires_by_either_clock_and_stays_dead` in `crates/protocol/src/ledger/tests.rs`

**How it showed.** A ticket that had been refused let its holder in under a leader whose clock was a month behind. Twenty knocks with one
wrote 21 entries.

**Cause.** Expired tickets stayed in the ledger until the next invitation, and only the council looked at their dates.

**Fix.** A ticket also has a limit in the fleet's age. Every entry first drops the tickets that are past either limit, and an idle leader
makes an entry for that.

**Cost.** One entry for each ticket that expires unused. A leader whose clock is far ahead ends open tickets for good, so they must be
issued again. Time in which all voters are down counts only by the wall clock.

**Independent reading.** Read the change, and found nothing.
