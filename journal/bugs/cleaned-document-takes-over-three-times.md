# After cleanup, a document can take over five times its text

- Class: promise
- State: open
- Cases: `table_takes_five_times_its_text`
- Test: the cases, which `rigs/cases/open.txt` expects to fail

**How it showed.** A table of 1 MB whose every comma was replaced took 5.4 MB. In the story `steady_churn`, 2 kB of text took 63 kB.

**Cause.** Each character that was typed by itself is a run for good. A view also keeps up to 48 kB of history for clients' patches.

**Tried.** Nothing yet. Counters could be packed as differences, and the history given back at rest.
