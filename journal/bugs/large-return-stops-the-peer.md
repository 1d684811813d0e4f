# A large return, or reading its reports, stops the peer for many seconds

- Class: hang
- State: open
- Cases: `reports_stop_the_peer`, `return_to_many_documents_stops_the_peer`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** With 150,000 lines in 2,000 logs, a keystroke took 32 s to be saved. With 21 MB of reported text that was later trimmed, each listing of the reports took 11 s.

**Cause.** Receipts are decoded once for each document, all in one poll. A listing looks up every reported character that has gone.

**Tried.** Nothing yet. Receipts could be read once, and reports made in steps.
