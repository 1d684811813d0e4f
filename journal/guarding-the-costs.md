# Guarding the costs, and chance in the gate

**The problem.** Between cfa235d0 and 1018d544, real `peak-short` went from 2.3 s and no rejections to 4 to 35 s and about 47,000. Every test passed all the while, since none looked at a cost.

## What is compared

| Option | Verdict |
|---|---|
| Processor time | Not built. It differs between machines, and with what runs beside it. |
| Instructions, under callgrind | Not built. It repeats, but is too slow for a gate, and moves with the compiler. |
| Counts from the simulator: polls, syncs and allocations | Chosen. The lab already had a counting allocator, so they cost one addition each. |

Allocations miss a loop that allocates nothing, and the simulator has neither the node's threads nor its measure of a busy processor. So this would not have caught history's wakes or the overload rule. Only `make figures` does.

## The margins

A change to the protocol gives a scenario another history, as another seed does. So a figure may grow by its range over eight seeds, or by 5% if that is more. At 1018d544 that gave:

| Figure | Margin, over the four scenarios |
|---|--:|
| Polls, commits, bytes an edit | 5 to 11% |
| Allocations, heap | 14 to 30% |
| `delay_p99` | 18 to 40% |

The four runs take 8 s, and 37 s of processor.

**A planted regression.** With `THIN_LINK_PACE` at 130 ms in place of 200, five figures failed: bytes (17.9 to 21.8), commits and polls in `no-hubs`, and bytes (10.6 to 12.4) and polls in `peak`.

## Chance in the gate

- Three of the nine kept histories no longer showed the need for their rules, so each run searched for them in silence, for about three minutes of processor. A stale one now fails at once, and `make histories` renews it.
- The page's takeovers drew a new seed in each run. `make fuzz-page` still does.
- A test demanded that seed 578 fails, which any change to the protocol could end.
