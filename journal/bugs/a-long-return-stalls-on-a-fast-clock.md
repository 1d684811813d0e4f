# A vessel's return with 20,000 edits took six hours on a fast clock

- Class: hang
- State: open
- Found by: `three-days.toml` on 30 hosts at 5d386a62, at 5 edits a second on a clock 80 times as fast
- Cases: none
- Test: none

**How it showed.** The five laptops were admitted within a real second, and had caught up half a minute later. They then stayed `rejoining` for 287 real seconds in all, and became members in the same second, 26 s before the run's end.
In the last two minutes of that the load had ended, and all peers together wrote 10 MB/s where they had written 350. Yet they took 50 cores, sent eight times the usual bytes, and overflowed their links' queues.

At the end markers were left, and station.20.0 lacked a saved edit of ship.11.4 that the other peers had. It was probably still on its way. Nothing shows that it would have come.

**Cause.** Not traced. Bytes that are never written suggest a large message, such as the ledger with the vessel's claims, that begins again each time a link times out.
