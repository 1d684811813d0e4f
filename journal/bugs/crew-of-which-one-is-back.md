# A crew stopped syncing when only some of it was admitted again

- Class: promise
- State: mended
- Found by: the audits of 0d7b917
- Cases: `crew_is_split_by_a_short_pass`, `crew_of_which_one_is_back`
- Test: `a_crew_of_which_one_is_back_goes_on_syncing` in `rigs/lab/tests/simulated/crews.rs`

**How it showed.** One laptop was on during a short pass. It and its mate then exchanged nothing for the whole outage. The story `half_a_crew` showed it too.

**Cause.** A member and a removed peer passed no documents (`replication/trust.rs`).

**Fix.** A removed peer whose admission does not come subscribes to the member, which then subscribes too. It goes by the ledger's stable checkpoint from then on, as it would by a crewmate's that had read further.
It waits for 45 s of the council's silence, and for a member at another site 90 s with no quorum in contact. So an ordinary return is as it was.
To admit a site's laptops together would have let one that is gone hold up cleanup again.

**Cost.** A removed peer's edits can now reach the fleet before it does, as when a shipmate carries them. If cleanup passes meanwhile, some reports are `unchecked`. The wire's format is 13.

**Independent reading.** Read for what passes before the removed peer goes by the ledger's stable checkpoint, and run as `half_a_crew` on real peers. Nothing was found.
