# In mid-return, `reports` says that the fleet has lacked no edit

- Class: wrong
- State: open
- Found by: an independent test of the command line
- Cases: `season.py reports_denies_edits_during_a_return`

**How it shows.** A removed camp has exchanged parcels once, and its edits are still stranded. The command should say that the return is not over.

**Cause,** by reading. An empty list of reports is taken to mean that nothing was missing.
