# A newcomer and the past

**Problem.** A real newcomer to a fleet of three years [read after four minutes](bugs/newcomer-waits-for-the-past.md), beside a shipmate that had everything. Its first ledger is 5 MB of old streams, and in that fleet of nine 3 MB of epochs.

| Option | |
|---|---|
| Put the site's peers in the ticket | The inviter does not know the site, and a ticket may serve many. |
| Take any peer that multicast finds | It announces only part of its key, and nothing says that it belongs to the fleet. A first ledger is believed for who sent it. |
| Send the roster first, and the cut later | Every reader of a ledger would have to do without its cut. |
| Read through the host until the ledger has come | It would serve the first peer of a site too. But it is one more kind of copy, with no version, that every read and watch must know of. Not built. |
| Know old groups only by their digests | Likewise. [Every loop over a version](old-streams.md#not-solved) would have to allow for them. Not built. |
| **The host names up to four shipmates, ahead of the ledger** | Built. It names only members in contact, and only to a peer that it would send the roster anyway. |

The newcomer takes them for contacts, asks them at once, and moves to the first that answers from the host's own tree. The host's ledger comes meanwhile, so a shipmate that cannot be dialled costs nothing.

Ten real peers, `THREE_YEARS_IN_SHORT` of the tests with the past of `three-years.toml`, one run each, on a machine with three times more work than cores:

| | Before, a release build | After, a development build | A young fleet, the same |
|---|--:|--:|--:|
| The newcomer reads after | 4.0 min | 7.5 s | 6.3 s |
| `bytes_per_edit` | 431 | 54.1 | 53.1 |

## What the past costs in memory

By `heaptrack` on those peers, before any change.

| | MiB | What was done |
|---|--:|---|
| 650,000 old streams | 6.4 | Nothing. Packed as on a link they would take 5, and every lookup would unpack a group. |
| What the fleet held at each of 1,200 removals | 4.6 | Kept packed, in a third of that. A fleet of nine has 130 spans in each. One of 600 has three. |
| A peer's own removals, copied for its reports | 0.6 | They share those bytes. |
| The rest of 3,100 epochs; 1,200 claims; the roster | 0.5; 0.2; 0.1 | Nothing: together they gain 0.3 MiB a year. |
| Reading the ledger at a start | 4, for a moment | Nothing. Its stored bytes are hashed. |
| Writing a first ledger, on a newcomer | 22, for a moment | Nothing. Both copies pass through the log and the table at once. That is the peak of such a run. |
| One answer to `GET /v1/holdings` | 56, for a moment | It is written as it is sent. |

**Wrong guess:** that claims, which have a range for each burst, were what grew. It was the removals, and only in a small fleet, whose recent groups of streams reach back for months.
