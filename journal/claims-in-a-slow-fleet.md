# Claims in a slow fleet

## The problem

In `scenarios/mass-return.toml` eight ships that share their dead edits return while all type, a sync takes 1 to 4 s, and each ship's link stalls for 70 s at a time.
A claim takes 30 to 100 s there and back. So a rival's lock-out of 60 s ended before the first claimant's versions had reached it. Its claim then killed those versions on every peer, with all that had been typed on them.
In one run that happened three times, and 1,147 edits of members in good standing were issued again.

## Options

The lock-out itself cannot change: one voter may apply an entry before its upgrade and another afterwards, and both must decide it alike.

| Option | Verdict |
|---|---|
| A holder waits while a rival's versions keep coming, as only large returns did | Kept. Denied claims, each an entry for the whole fleet, fell from 20 to none in most runs. Alone it did not end the kills: the 1,147 are with it. |
| The leader holds back a claim on ids that it has alive under an earlier one | Kept. It decides nothing: the cut then has them, and the claim is denied as ever. |
| The same for any id that the leader has | Lost. The council's fuzzer could no longer make a claim race a cut, and so no longer caught the lack of `fresh-votes`. |
| The wait grows with the fleet's lag, and a returning peer's claim takes in the documents that are behind | Kept. |
| A gap in the quorum does not cut a claim's backoff short | Kept. It did not show here, and has a test of its own. |
| Motions are repeated less often as the lag grows | No gain: 12.4 min against 12.5, the means of six seeds. |
| Claim the rest of a document at once, beside the rival's part | Rejected on reading. A document is issued whole, so each of the two could wait for the other. |

## Numbers

Simulated. The second to fifth options were measured together, before the leader's rule was narrowed to earlier claims.

| Seeds 1 to 4 | Without | With |
|---|--:|--:|
| Edits of members in good standing that were issued again | 459, 0, 0, 0 | 0, 0, 0, 0 |
| Changes withdrawn, in thousands | 82, 38, 42, 44 | 46, 38, 38, 44 |
| `return_to_reported`, in seconds | 682, 532, 826, 750 | 836, 532, 490, 900 |

Twelve later runs also issued no member's edit again. Nor did three with the rule as it stands, which took 11.5, 15.6 and 12.5 min. Seed 2 had taken 1,146 s before any of this.

## What still stands in the way

**The scenario still fails its bound of 400 s.** The time is no longer in kills. Each ship has edits of its own, so the eight need ten to fifteen claims, and a ship's second claim waits for its first.
Each entry takes the council 15 to 50 s, since every hop waits for a sync. In one trace it also decided nothing for 140 s, from which an election brought it back.
