# A returning site's edits held up everyone's

## The problem

When eight stations come back together they bring 40,000 edits, which is three seconds of every thin link in the fleet. Each site has about fifteen
documents open, so it is waiting for a few in a hundred. But a link was first come, first served, and those waited behind a second's batch, or
became owed. We saw it by sorting the slowest pairs by site: the first of a station's edits showed everywhere after 1.1 s, and the last after 4.

## Options

1. **Owe sooner.** Owed documents do go in order of want. But each is read back from its journal for each child, and [that fed a collapse](one-disk-for-600.md).
2. **Send the busiest documents first, from the station.** It does already. Nearly every document is open somewhere, so only the last hop knows what is wanted.
3. **A siding.** Once a batch has gathered, changes that the child does not want wait beside the link, uncoded, and fill up the batches as there is room.

`scenarios/back-from-a-surge.toml`, **simulated**, one run each:

| | `delay_p99` | After the author's outage, 99th percentile | After the receiver's | `bytes_per_edit` | Heap of a hub |
|---|--:|--:|--:|--:|--:|
| First come, first served (b6b75b3) | 3.2 s | 3.8 s | 4.0 s | 2.85 | 40 MiB |
| Siding (0d33e05) | 3.0 s | 3.1 s | 3.5 s | 2.84 | 49 MiB |

We chose the siding. The receivers gain too, since one returning station was waiting behind the others' edits. A hub also codes the burst as the
link takes it, and not all in one turn, which on real processes had taken up to 380 ms.

[A second stream](priority.md) has since replaced the clearing of the siding that is described below.

## What it costs

- Up to 420 kB for each child, for a few seconds.
- Any other message must come after the changes that were offered before it, so it clears the siding onto the link. A burst that overflows the siding
  therefore holds up open documents once, for up to three seconds, where it used to be one. After that the feed has a backlog, and does not use the siding.

The fuzzer never filled a batch while its link had no room, and so passed 4,000 seeds without once entering the siding. It has a threshold of its own now, and
a quarter of the seeds use it.

## What is left

On real processes the same return takes 0.4 s longer. For three seconds all 600 take in 15,000 changes a second, and they share the processors.
The rest of the tail is the returning site's own link: 1.2 s to the first preview, and then a fifth of a second for each open document.
