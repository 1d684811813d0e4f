# A newcomer at a paused ship never links to its shipmate

- Class: promise
- State: open
- Found by: an independent test of sites
- Cases: it joins with a ticket from ashore, after the pause
- Test: none

**How it shows.** It learns of the pause and obeys it. Six minutes later it has no link, and lacks its shipmate's edit. So it is at df0ec23d too.

**Cause.** Not traced.
