# A peer that was retired just as it linked never heard of that

- Class: hang
- State: mended
- Found by: `driftline-lab fuzz --folders`, seed 3300300219
- Cases: none
- Test: `rigs/lab/histories/retired-while-fetching-old-streams.txt`

**How it showed.** For as long as the link lasted, its status said that the link was new, and it went on saving edits as a member.

**Cause.** It had to fetch the fleet's old streams before it could read the ledger. Its host reads only the first bytes of an expelled key, and those had gone by while it was a member. So its request was never read.

**Fix.** A host ends an expelled key's link after a minute, if it has thrown some of that unread and has nothing left to send. The next link has its first bytes again.

**Cost.** None for other links.
