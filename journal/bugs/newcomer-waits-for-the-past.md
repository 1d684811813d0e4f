# A newcomer to an old fleet waits minutes for its past, even beside a shipmate

- Class: promise
- State: open
- Found by: [ten real peers](../runs-of-age.md#real-peers) with the past of `three-years.toml`

**How it shows.** A laptop that joined on a ship read its open documents after 4.0 minutes, and after 4.8 s in a young fleet. About 9 MB crossed one link of 352 kbit/s, and some edits between other peers waited three minutes.
Nothing was lost. An empty disk that is alone at its site waits 3.1 minutes (simulated).

**Cause.** A peer reads nothing until it has a ledger, whose cut has [every stream](../old-streams.md). The simulator gives a newcomer its shipmates as contacts, and so takes 4.1 s.
The real one had a ticket from ashore, and presumably fetched from there. That was not traced.

**Next.** Have a newcomer look for a peer at its own site before it fetches old streams from another. The first peer of a site would have to read through its neighbour until it has joined.
