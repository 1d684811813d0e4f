# A vessel's return with 20,000 edits took six hours on a fast clock

- Class: hang
- State: partly mended
- Found by: `three-days.toml` on 30 hosts at 5d386a62, at 5 edits a second on a clock 80 times as fast
- Cases: none. `scenarios/starved-return.toml` shows it on real peers
- Test: `only_a_starved_peer_gives_a_backlog_more_than_the_rest_of_its_turn` in `crates/protocol/src/allowance.rs`

**How it showed.** The five laptops were admitted within a real second, and had caught up half a minute later. They then stayed `rejoining` for 287 real seconds in all, and became members in the same second, 26 s before the run's end.
In the last two minutes of that the load had ended, and all peers together wrote 10 MB/s where they had written 350. Yet they took 50 cores, sent eight times the usual bytes, and overflowed their links' queues.

At the end markers were left, and station.20.0 lacked a saved edit of ship.11.4 that the other peers had. It was probably still on its way. Nothing shows that it would have come.

**Cause.** Not traced. Bytes that are never written suggest a large message, such as the ledger with the vessel's claims, that begins again each time a link times out.

**It shows on one machine.** `scenarios/three-days-small.toml` has eight real peers at 16 edits a second, on a clock of 150. With a load of 100 to 140 on 32 cores, and an early build of 0.12.0, the vessel was admitted within nine real seconds.
It was still `rejoining` five real minutes later, when the run ended. One base had by then had five claims granted, two overtaken and three retracted, and had begun 256 feeds in the whole run.
The second laptop's count of documents left went back to about 2,000 every few seconds. So feeds begin again, but we did not learn why. The texts were not checked.

**One cause, traced at 29b24160.** Seals and hearing spent all of each of the hub's turns, so the vessel's 4,000 documents came at one or two a real second. [A starved peer's links now have an allowance of their own](../backlogs-on-a-starved-peer.md).

**What is left.** With that, `starved-return.toml` passed once, and failed once on a machine that was twice as crowded. It does not explain the first run, which stalled after its load had ended, on a build with other quotas. `three-days-small.toml` was not run again, and [is likely to fail still](a-fast-clock-and-many-markers-part-the-fleet.md).
