# Replaying a laptop's saved changes

**Invariant.** What a laptop brings home from a thief's side is exactly its own saved changes, each once.

Comparing the two sides' texts by ids cannot keep that. A marker has no text, and the thief's cleanup takes even the marker. So "Do not open" came home as "Do open".

| Source of the changes | Verdict |
|---|---|
| Journals and receipts | Journals go with the thief's checkpoints. Receipts have no text, and last a day. |
| History | It has positions and no ids, may lose any note, and goes with a dropped folder. |
| A record on every peer | One more append for each key, in every fleet, for a rare case. |
| **A record only once the council has been restored** | Chosen. A capture begins with a restoration. The record starts with what the journals still have. |

Only the last was built. It keeps 32 MiB. A key that is typed after the one before takes two bytes and the store's frame, and any other insert about 400 with its neighbours.
The record starts by playing the journals on their bases, so those changes have their neighbours too.

An erasure blanks the deleted characters and keeps their ids, since a peer cannot tell a thief's order from another's. What the crew did not delete comes home as a marked "…".
The deletes by which a leader empties the trash are recorded as doing nothing: a thief can make the ship the leader.

## Order

| Rule | Result |
|---|---|
| Turns by a ten-minute timer, as in 1018d544 | A shipmate that comes as it ends crosses the other. |
| Type at once, and let the shipmate fill in around it | Reasoned. If the shipmate never saw the correction, "60" stands outside "Depot at 45 km". |
| Record both neighbours, and wait for the ids that a change names | Built. Fresh seeds 172151834 and 172151857 gave a wrong order. It placed text by markers, a delete could overtake an insert, and both neighbours could be the thief's. |
| Record every peer's anchors and keys, and rebuild that side's order | Reasoned. Others' traffic would push a laptop's own changes out of the record, and a net change has no anchors. |
| **Wait for all that the author had seen of the document, and record sixteen runs on each side** | Chosen. No marker is asked. Between the nearest neighbours that stand, the last text aboard decides. |

What a change has seen was saved earlier, so nobody waits in a circle. A shipmate that is back with a lost or old disk would be awaited for ever, so the waiter names the stream in the notes, and its author answers that it has no more.
A shipmate that is shut is awaited until it is removed, as by cleanup.

## A restore

A repeat of text whose delete stays behind is judged as it was typed, before any later edit. If a thief is known to have deleted the old text, the repeat is taken for it.
Otherwise a shipmate may yet bring that delete, so the repeat takes the old text's place. One that is only similar is held back, with the edits in it.

## What is one, and what is not

| Job | Where | Serves |
|---|---|---|
| Typing, and the notes of old and new ids | `retyped/typist.rs` | A fork, a thief, a write-off, an emptying, rival copies and a revocation |
| Placing a surviving copy's text | `retyped/planner.rs` | The same. It replaced one planner in `abandoned.rs` and one in `repair/survivor.rs`. |
| Placing a saved change | `abandoned/replay.rs` | A thief |
| Carrying conflicts | `seals/marks.rs` | A fork, a thief and a write-off |

The planner first ran beside both old ones, with an assertion that they place every character alike. It never fired, in the scripted stories, 300 random voyages and 3,000 seeds of `fuzz --deletions`.
They did differ on paper: if a neighbour stands out of order here, one ignored it and the other followed it. The planner follows it.

Comparing texts cannot go, since a fork's abandoned side need not have been restored, and `bring-home` also brings what others wrote. "Only once" still rests on claims for a put-back, and on the notes for a fork.
A give-up, a damaged leader, repeated deletes and history's restore keep their own code: the first types one text into an empty document, the next two keep the old ids, and the last is a client's edit.

`rigs/lab/tests/simulated/leaving_a_thief.rs` runs the replay and the comparison side by side on random voyages, and holds the replay against a plain model when a thief types too. `FIRST` and `SEEDS` choose the seeds.
