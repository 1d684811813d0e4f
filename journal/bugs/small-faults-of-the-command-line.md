# Two waits give no reason, and other small faults of the command line

- Class: promise
- State: open
- Found by: an independent test of the command line
- Cases: none

**How it shows.**

- With no link, `files fetch` waits without saying why. `status --wait` gives its reason only on a terminal.
- `pack` syncs its files but not their folders, though it says that the stick may be pulled. No loss has been seen.
- `attach` adds LF lines to a CRLF document, and stops at a name that begins with a space.
- `demo --dir` keeps its peers elsewhere. Once, `append` ended at once on a non-blocking pipe.

The cause has not been traced.
