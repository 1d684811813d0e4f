# A woken tab with no Web Locks puts typing in the wrong entry

- Class: wrong
- State: open
- Found by: an independent trial of the page
- Cases: none

**How it shows.** Someone types while the peer is stopped. The tab is blocked for 16 s while the peer starts. What is typed next goes into the entry before.

The cause has not been traced.
