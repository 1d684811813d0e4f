# Tablets are disconnected when many open one large document

- Class: promise
- State: open
- Found by: an independent test of the fixes
- Cases: none

**How it shows.** Of 20 sockets that each read a manual of 7.5 MB at 2 MB/s, 12 are closed. It is new in 0.11.0.

**Cause,** by reading. Each copy of the text counts against the bound on all queues, and `close_the_slowest` ignores progress.
