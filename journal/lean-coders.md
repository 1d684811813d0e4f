# Lean coders for a hub's children

## The problem

In real `target.toml` a hub took 141 to 156 MiB, where 128 are allowed, and its childless shipmate 84. We preloaded a sampling heap profiler in all 1,500 peers, at 1c7febd1.

| MiB, at each peer's peak | A hub | The hub that became the root |
|---|--:|--:|
| The program's pages | 30 | 30 |
| Heap | 113 | 125 |
| of which the links' coders | about 35 | about 50 |
| history | 10 | 10 |
| QUIC | 8 | 9 |
| queues of deferred changes | 6 | 2 |
| writes that wait for a flush | 6 | 1 |
| the catalog, and the ledger | 5, 5 | 5, 4 |

So a child cost 0.35 to 0.45 MiB of coders, and a table for [the order of runs](../crates/protocol/src/codec/coded/order.rs) then added 64 kB to each.
Children with chosen folders cannot [share one](one-coder-for-a-hub.md). Each carries a tenth of the edits, and most of its bytes are packets' headers, so a worse guess costs it little.

## Options

| Option | |
|---|---|
| Give half of the children to the site's second peer | It would halve the coders and their work. Not built: the tree, the uplink's pacer and the bill all rest on one gateway a site, and a hub may have no second peer. |
| Restart a coder when it outgrows its share | Not built. The table of letters is full again after some 4,000 letters, which is a minute. |
| Smaller tables for all links | Not built. Links that carry every folder need them, and share them. |
| **Smaller tables for the children that cannot share, at a peer with many links** | Chosen. |

| A context keeps | Full | Lean |
|---|--:|--:|
| Guesses at letters | 32,768 | 4,096 |
| Breaks between runs | 8,192 | 1,024 |
| Streams | 2,048 | 512 |
| An idle author, for so many changes | 4,096 | 1,024 |

The writer says so with a second kind of restart, so the reader needs no rule. We tried only these sizes, and 128 streams.

## Figures

Simulated, once each.

| | Largest heap, MiB | Bytes an edit |
|---|--:|--:|
| [`rush.toml`](../scenarios/rush.toml), full coders | 65.7 | 0.95 |
| Lean | 46.0 | 0.96 |

With 128 streams, which stands for a fleet with four times as many authors, it took 0.93 bytes. So the cost is within the noise of that scenario.
A smaller fleet, whose hubs have 35 children, took 2.94 bytes against 2.81, though with short turns too.

A number's odds also had 24 places that nothing used, of 82. They are gone, and the bytes are the same. That was not measured by itself.

## What stands in the way

Odds that every context has, whatever it has carried, were about 12 MiB of a hub's heap in simulated `hub-of-93.toml`, before that last change. A child has two contexts, and a third while it is sent bulk.
A real hub's shipmate takes 80 to 90 MiB with no children, so a hub cannot reach 96 by its links alone.
