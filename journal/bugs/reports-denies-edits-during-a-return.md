# In mid-return, `reports` says that the fleet has lacked no edit

- Class: wrong
- State: mended
- Found by: an independent test of the command line
- Cases: `season.py reports_denies_edits_during_a_return`
- Test: `a_removed_camp_returns_by_parcel` in `crates/daemon/tests/processes/parcels.rs`

**How it shows.** A removed camp has exchanged parcels once, and its edits are still stranded. The command should say that the return is not over.

**Cause.** An empty list of reports was taken to mean that nothing was missing.

**Fix.** The command asks for the peer's state first, and says that a return is not over, also below a list that has begun. So does the page, if its list is empty.
Neither says any longer what the fleet has lacked: a laptop that is cut off cannot know whether it has been removed.
