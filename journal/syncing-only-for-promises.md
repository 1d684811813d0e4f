# Syncing only for promises

## The problem

After [one wait for a save](one-wait-for-a-save.md), 600 real peers on one disk still gave a `delay_p99` of 4.1 to 5.0 s and a `save_p99` of 400 to 570 ms.
Every peer synced each batch before it passed that on, on the thread that also serves its links and clients. An edit crosses five or six peers, and a hub made a sync for nearly every packet.
Only an edit's author and its reader need to wait for one.

## What we built

A write is a promise unless it is marked as only keeping another's change. So a new kind of write is safe by default. [The protocol](../docs/protocol.md#what-waits-for-the-disk) has the table.

| Choice | Options | Why |
|---|---|---|
| Where packets wait | In each session's outbox, behind a mark. Finished packets in a queue. **No packet is made while a promise is unsynced.** | A queued packet has its time stamp already, so [a slow disk would pass for a slow link](slow-disk-slow-link.md). Marks in outboxes would leave out the control packets, and need a proof for each. |
| A stream of promises that never ends | Let packets starve. Hold back inputs in each driver. **Stand still for the disk after 100 ms.** | That is what every poll did before, and it needs nothing of a driver. |
| `Custody` | A promise, as in a prototype, where a hub of 35 sites still made 48 syncs a second. **It waits in its link until the disk has got there.** | It neither asks for a sync nor holds up the edits behind it. |
| Frames during a sync | One open frame until the sync has ended. **A queue in the log thread.** | The next sync begins without a turn of the peer, which on a busy machine may be late. |
| An inspection, such as a listing | Look at once, and hold the findings until their sync. **Sync first, and stand still for that.** | We built the first. When a sync then failed, a read failed with it, where the stand-in should have served it: a look cannot be made twice. |
| A failure with syncs under way | Tell all who wait that nothing was saved. **Wait for those syncs, and answer what they saved.** | "Not saved" must be true. |

A socket's `state` and `shown` are found by looking, so they could have overtaken a change that was waiting for the disk. They now wait in the same order.
A `state` that was found before an edit was called saved would follow that answer, and so seem to speak of it. Its `reach` is lowered to `this-peer`.

## Making the waits fail

With the prototype we had dropped the waits for showing, for `reach` and for the council, and 250 fuzz seeds each noticed nothing. An edit that a peer forgets comes again, so the end of a run looks right.
Each is now a `Rule`, with a story that cuts the power at the moment of the claim and then reads the disk alone. The council's needs a third voter that takes entries but no edits: any other syncs the edit together with the entry.

The simulator's disk reports a sync only when its time is up. The checker counts what it has seen in a peer only once that is durable, and does not look at a peer between a promise and its sync.
The simulated typist names no base, so it follows the changes that are still held at the gate.

One story failed, and showed [a race that had been there before](bugs/write-off-on-a-word-from-before-a-retirement.md).

## 600 peers on one disk

`peak-short` cut down to 55 s and 400 documents, with no outages, and a surge of 15 s that makes 60% of the edits. Real processes on 32 idle cores, three runs each in turns.
The new build also has seals and history, which the old lacks, so the processor time is not that of this change alone.

| | d614c6e3 | With the gate, and a fixed pace for showing |
|---|--:|--:|
| `delay_p50`, s | 2.4, 2.4, 2.7 | 1.3, 1.4, 1.3 |
| `delay_p99` before the surge, by slices, s | 2.6 to 3.7 | 1.5 to 1.9 |
| `delay_p99`, s | 4.3, 4.2, 4.5 | 4.1, 3.8, 3.7 |
| Save, p50, ms | 296, 288, 350 | 118, 122, 114 |
| `save_p99`, ms | 701, 657, 735 | 512, 467, 414 |
| Cores under load, all peers | 10.9, 11.9, 11.2 | 15.4, 16.1, 15.1 |
| Largest peer, MiB | 64, 62, 64 | 68, 68, 67 |

We had expected the disk to have room to spare. A median save of 118 ms says that it was still full. By our reckoning ten syncs a second of two files on 600 peers is about all that it can do.
So a sync that only shows others' edits now also waits for eight times as long as syncs have lately taken, within the 200 ms.

The same scenario, on a later build with and without that rest, three runs each in turns. The machine's host was busy this time, and the last row says how long its processors waited for that.

| | Without | With |
|---|--:|--:|
| `delay_p99`, s | 5.0, 7.0, 4.3 | 2.0, 4.0, 5.4 |
| Save, p50, ms | 205, 179, 128 | 11, 95, 139 |
| `save_p99`, ms | 755, 1,095, 512 | 244, 478, 725 |
| Cores under load | 17.5, 15.5, 15.7 | 12.7, 15.1, 15.6 |
| Largest peer, MiB | 75, 78, 68 | 52, 66, 75 |
| Seconds waited for the host | 219, 154, 12 | 1, 58, 124 |

The figures follow the last row, so they do not prove a gain. The two quietest runs suggest one: 4.3 s without and 2.0 s with. The run of 7.0 s ended, 8 s after its load, before two peers had all of a change that no client had saved.

In the surge every peer has a typist, and so a promise under way for much of the time. It then holds all its packets, and not only those with its own edit.
That is our guess for the surge's delay, and the next thing to try: hold an own edit back from the links until it is durable, and let the rest pass. [We tried it](where-a-peers-time-goes.md#letting-packets-pass-a-typists-sync).

## Other figures

All are real, with the rest.

| | Result | How |
|---|--:|---|
| `save_p99` with syncs of 10 to 30 ms | 53, 54, 54 ms | `slow-disks.toml` for 20 s, on idle cores. `delay_p99` was 1.42 to 1.47 s. |
| A median save, in bare syncs | 3.7, 3.5, 4.0 | 700 of each by turns, by HTTP from Python. A bare sync took only 0.16 ms, and a save 0.6. It now wakes two more threads. |
| A hub of 35 sites at 250 edits a second | 19 GB a day | One run of 60 s, 36 peers and 200 documents, on a busy machine. It was the most that any peer wrote. |
