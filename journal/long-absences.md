# Three days away: hidden edits, memory and long turns

**The problem.** `catch-up.toml` cut to 26 hours gave `delay_p99` 5.1 min, where previews should have made it about 10 s, and
255 MiB of heap on one peer. Nothing can be purged while a member is away. After 72 hours the busiest document has had eight
million edits, and takes about 85 MiB in memory and 16 MB on a link.

[Markers in segments](markers-in-segments.md) has since replaced shed views and jobs.

All figures are simulated, one run each. Times of turns are wall time on a machine with three times as much work as cores.

## Where the minutes went

We listed every slow pair with its document, author and receiver, on smaller fleets.

| Suspect | What we saw |
|---|---|
| The previews are large | No. Eight hours away on nine peers gave 17 s, which was the open documents' bytes. |
| A ship's own edits go up in no useful order | True, but tens of seconds: a vessel with three days' worth, 1.4 MB, had them on every site in 52 s. |
| Edits stay hidden on a preview | **Yes**, when two ships are back at once. |

The second ship's edits are anchored at text that the fleet deleted long ago, so the first ship's preview lacks their anchors.
One hidden change hides the rest of its stream, and whatever names it. Soon everyone's edits to that document wait for its
markers, which come last. Cutting the scenario to 26 hours brings three sites back in the same second.

| `two-ships-return.toml` | Code | `delay_p99` | Worst | Bytes an edit |
|---|---|--:|--:|--:|
| Wait for the markers | 36b1887 | 4.2 min | 6.8 min | 11.66 |
| **Ask for a newer preview** | 51be86b, measured with 0dc5f3e | 36 s | 87 s | 11.78 |

We did not build two others. Fetching that document's markers first takes six minutes for 16 MB. Renewing at the *same*
checkpoint would save up to half a minute, but then nothing shows that a renewal gets anywhere, and two peers could ask each other
for ever. Only open documents are renewed: the rest would pay for their text a third time, with nobody waiting.

## Memory

The heap was copies of one base: the view of each busy document that was open, one image for each peer of a site, and two more
inside the store.

- **A view sheds its markers** once it has 250,000, and is built again if a change names one. Before a large base is loaded, all
  other views shed, so at most one is whole (36b1887). A thin copy used to give each keystroke a key above the clock, which would
  have made each its own run. It now needs only a key above those that it dropped.
- A site's peers share one image. A large slot skips the log, and lies in extents of a megabyte (a68146b, 0dc5f3e).
- Indexes are sorted in passes, and a snapshot is freed as it is read (0dc5f3e, 3154eb2).
- **A preview of a document with many shared markers comes whole.** As a change it was small on the link, but it carried all the
  receiver's old markers along: through both ends' coders, into the view, and to every peer of the site.

| Peak heap of any peer | Before | 36b1887 | 0dc5f3e |
|---|--:|--:|--:|
| Eight hours away, 2,000 documents | 103 MiB | 69 MiB | |
| 72 hours away, the two busiest documents | | 296 MiB | 250 MiB |

In the last run the ship's peers peaked at 157 MiB. The 250 was a hub that loaded the base for the ship's edits while a chore held
it too, which is what 3154eb2 is for.

**`catch-up-busiest.toml` then failed its bound, with 591 MiB** (3154eb2, built just before two fixes to the council went under it).
It passed every correctness gate, with `delay_p99` 34 s and a worst pair of 7.9 min. Unlike the runs above, it has other ships that
stall just as the first one's edits arrive. Our explanation is that their next net change restates the gaps in which those edits
fell, which is three days of markers, held in a plain list and then sent for seven minutes. f4403e0 ended such restating. On one document with
eight hours away, a ship out for two minutes across the return and a third holding cleanup back, the heap was 70 MiB before it and 40 MiB after. That run did
not show the long delay on either side. The same over 72 hours is
`catch-up-one.toml`: at 1257991 it gives 238 MiB, on the hub, and a worst delay of 6.2 s.

### Who holds the copies

Next we had the simulator's allocator print a stack whenever a peer's heap was large. Guessing had found only the first of these.

| Seen | Cure |
|---|---|
| A fold held the base and its snapshot, and a delta the base and its list of pieces. | Each frees the base's leaves as it goes (5094691). |
| Sorting the repeated deletes, for a preview or a shed, lay on top of many peaks. | Their numbers are sorted instead (0458b28). |
| The worst peer was not the hub, but the mate of a gateway that had only stalled. Late edits had made its view whole, and then an image came. | Views shed before an image is decoded or installed (17af299, 8f440db). |

| Peak heap | Before | 5094691 | Later |
|---|--:|--:|--:|
| `catch-up-one` | 243 MiB | 185 MiB | 185 MiB, at 8f440db |
| `catch-up-busiest` | 591 MiB, at 3154eb2 | 311 MiB | 192 MiB, at a56e936 |

The floor of this design is two copies, about 160 MiB, since a hub codes one while late edits need another. It still grows with
the absence, by about 50 MiB a day at this load. Getting below that means a base that is never whole in memory, with its markers in
layers on disk. We did not build that.

## Long turns

| The busiest document after 72 hours | 36b1887 | 0dc5f3e |
|---|--:|--:|
| The hub codes its markers | 6.6 s | 0.6 s, and a chore |
| The gateway installs them | 5.6 s | 0.8 s, and a chore |
| Its site's other peers install them | 1.7 s | 0.8 s, and a chore |
| The hub makes its preview | 0.7 s | 1.2 s |
| The purge, on every peer | 1.9 s, twice if it is open | 1.9 s, once |
| A fold, every 45 minutes | 0.3 to 0.6 s | the same |

A hub that is silent for six seconds is taken for dead. Slicing the coder would have kept everything on one thread, but it makes
several passes, each a chain of iterators that would have become a state machine. A chore is the same function, called elsewhere. The
sender keeps no state for it in the feed: the document is parked, and asks again, so the result outlives a link that is reset.

A ship that had only *stalled* also cost its hub a pass through every marker, for a net change of a few kilobytes. Such a document now
replays its journal unless that is long beside its markers.

`many-markers.toml` reaches all of this in 80 seconds, and passes on real processes too.

## The cost of typing grew with the absence

The first full run of `catch-up.toml` played two hours in its first minute, and half an hour in its eighteenth. We had taken such
slowing for a busy machine. A profile at 14 hours showed that it was the peer. Whoever typed a few words into a busy document that
was not open had its whole base loaded, and then thinned at the end of the run. Two minutes later the view was put away, to be built
again for the next few words. On a real peer that is a pause before the first keystroke, which grows for as long as anyone is away.

| Share of the simulator's profile | At 14 hours |
|---|--:|
| Building views | 18% |
| Shedding their markers | 12% |
| Folds, of which a third was sweeping for markers that could not go | 13% |

A view that has shed is small, so it is now kept, within a budget of its own, until it would have to be made whole (c49b395). A fold
sweeps only if there is a newer purge. The other way was a thin copy of each base on disk. We did not build it: the journal would
still be replayed each time, and every fold would pay for thinning. The second run did 0.9 hours a minute at 45 hours.

It ended after two hours, and passed, with `delay_p99` 47.5 s and 209 MiB. The return after four hours away alone took about six
minutes of that, since the simulator does the peers' chores one after another.

## With no checkpoints

While no checkpoint comes, nothing is folded, and a journal can reach eight million changes. A hub once took 1.3 GiB for that. There
were two faults.

- **It should have had checkpoints.** Two lone bases and a ship of five gave the ship three of five seats. Seats now stay empty
  rather than make one of three sites indispensable (063031f). With only two sites that cannot be helped, and
  `no-checkpoints.toml` is that case.
- **Journals were decoded whole**, at five times their size.

| `no-checkpoints.toml` | Code | Peak heap | `delay_p99` |
|---|---|--:|--:|
| Decoded whole | 3d2bc7a | 1,966 MiB | 9.2 min |
| Read in parts, and replayed 4 MB at a time, still encoded | efd7db0 | 980 MiB | 9.2 min |
| Put on a preview one change at a time, too | 652bf8f | 422 MiB | 9.2 min |

The delay is the link's: with no checkpoint there is no preview, so every edit crosses.

## Wrong guesses

- **That the simulator's delays showed the cost.** It charges nothing for processor time, and `delay_p99` was 2.3 s in the very run
  whose hub stood still for 6.6 s. It now charges a chore 300 ns a marker.
- **That a run of markers is seen or unseen as a whole.** One delete over two passages makes one run, and a preview was judged not
  worth sending. An older test caught it.
- **That the replay was all of the 1.3 GiB.** Curing it gave half. The rest was on the *receiving* side of the ship's small preview.
- **That a quarter of the absence would show the worst peer.** It peaked at 62 MiB, a fifth of the full run's.

## What is left

- The purge after three days is still one turn, last timed at about 2 s on a busy machine.
- With no checkpoints, what remains of a journal after a fold is still rewritten whole, in memory. Withdrawing a dead change decodes
  whole journals too.
