# The three days, again

**The question.** Does the brief's own test pass at 16 edits a second, on a clock 150 times as fast? It did at ce6d982, and [failed at 5d386a62](where-the-time-goes.md#three-scaled-days).
One machine cannot say: its 600 peers take over a hundred cores.

**It does not.** Both runs had 30 hosts of eight cores, and no faults of the hosts. So a peer has about 1/375 of a core on its clock. Both were stopped, and no text was checked.

| | 0.12.0 | With the change below |
|---|---|---|
| Up to hour 24 | 594 of 600 in contact, and 3.2 million markers. The hubs took two thirds of a core | Hardly a peer logged any catching up |
| From hour 24.5, when the silent peer is removed | Nearly all peers catch up without end | The same |
| Later | At hour 50 a peer reaches 0 to 5 others. No core is idle | At hour 35 it reaches 6 to 166, and the hubs' hosts are 3 to 23% idle. At hour 62 it reaches 0 to 26, with 8 million markers, and no core is idle |
| Seals' share of the processor then | 84%, at hour 53 | 43%, at hour 36 |

## What keeps it apart

A peer that loses its links takes itself for a gateway at sea, and seals its shipmates' edits for them. It parsed all of a document's seals for each shipmate's edit, for every document, in one turn. That was 45% of all time, and its reviews were 29%. One peer had 22 million markers, of which 1.6 million were in texts and the rest in hidden documents.

**The change.** It reads each document's seals once for all shipmates, within the turn's allowance. And while a peer is both cut off and starved, it waits four times its lag after each such document, and after each review.
That halved the share, at a different hour and on a different host, and did not save the fleet. Its cost: a starved gateway may come back into contact before it has sealed the last key of a laptop that was shut.

## What is left

- **The first push** [was traced later](the-push-at-the-removal.md). It comes with the removal, when cleanup can at last go on for a whole day's markers.
- A third of the time then goes to `thin_copy`, which replays a journal for each look at a document that has no view. Reviews and seals for shipmates both do that, and no checkpoint shortens the journals while the fleet is apart.
- On this clock nearly every edit is late, and so is sealed. At true speed the same peers have 150 times the processor.
