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
