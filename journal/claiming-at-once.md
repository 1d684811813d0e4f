# Claiming at once, if the gateway was never away

## The problem

A crew holds the same stranded changes, so [only its gateway should claim them](a-vessel-comes-home.md#what-we-changed). The others wait 10 ms for each span.
A laptop that had been away alone waited too, for a gateway that had nothing to claim. That was 20 s of a return of 27.

## Options

| A peer leaves the first claim to its parent at its site | Verdict |
|---|---|
| Always | As it was. |
| If one epoch removed both | The first prototype. It misses a crew that is removed one by one, whose members would all send the same large claim. |
| Unless that parent has been a member ever since this peer's last removal | Chosen. A peer withdraws its dead changes before it sends to a member, so such a parent does not have them. |

A wrong guess costs time or one needless claim, and never text: the council grants each id to one claimant.

## Numbers

Simulated, one run each: `return-10k` cut to 15 sites and four hours away, with its 10,000 edits. The whole scenario was not run.

| | 5d386a62 | With this change alone |
|---|--:|--:|
| `delay_p99` | 26.8 s | 7.8 s |
| `return_to_reported` | 26 s | 6 s |
| Bytes an edit | 112.84 | 112.95 |

The floor is about 4.5 s: four round trips, and 50 kB.
