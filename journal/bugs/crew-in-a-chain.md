# A removed crew stopped syncing when its laptops reached each other only in a chain

- Class: promise
- State: mended
- Found by: a tester of the core
- Test: `a_removed_crew_syncs_along_any_chain` in `rigs/lab/tests/simulated/chains.rs`

**How it showed.** Three laptops were removed together. The one that had joined last was in range of both others, which did not reach each other. After 30 minutes one of them had exchanged nothing.

**Cause.** Each removed peer opened one link, and only to a lower number. The middle one had two to choose from, and the end whose only neighbour was higher never asked.

**Fix.** A crew builds a tree (`network/crew.rs`). Each tells its path, and moves to any whose path has a lower number. The order of old copies follows the direction of that link, where it followed the numbers.
More links to lower numbers would have made cycles, and given one peer two orders to follow. [One case is left](members-apart-through-a-removed-peer.md).

**Cost.** Offers have one more field. While the lowest of those removed together is out of reach, each of them goes on soliciting at other sites, down to once in five minutes. Before, one at each site did.

**Independent reading.** Read, and tried on real peers. Six removed laptops at one to three sites had flapping links, kills and edits at the same place, and then 15 random chains and rings: each time all showed one text within two minutes,
and all came home. Crews of two epochs met. Two of twelve removed ships, 42 minutes apart, met as soon as before the fix. A crew of 36 at one site synced in seconds, also with its lowest shut down. Its local traffic then
rose from 5 to 17 kB/s in all, and none of the 35 stops looking. Found: [a laptop that has moved changes links for ever](moved-crewmate-changes-links-for-ever.md), which is older.
