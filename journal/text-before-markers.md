# Text before markers

## The problem

Three waits had one cause: a peer could do nothing with a text until it had all that had ever been typed into it.

- A part of the fleet that had no council came back with every keystroke, since a net change needed a checkpoint.
- A returning ship saw the text in seconds, by previews, but acknowledged only after fetching days of markers, which were then purged.
- If its link dropped in between, an edit that named a missing marker stayed hidden, so shipmates stopped seeing each other.

## Edits that no cut has

| Option | Why not |
|---|---|
| The net change is an entry of the journal, and counts as its edits | A vote needs exact ids: about 78,000 ranges in `heal.toml`, since streams cross documents. A cut can split the entry, and its rest may die. Each dead edit is owed a report, which takes its original. |
| Each side makes checkpoints of its own | Two histories of cuts, to be merged. It gives up the one ledger that the invariant rests on. |
| Only code the originals better | They take only a few bytes each already. Their number is the trouble. |
| **Show the net change beside the journal, and count on none of it** | Chosen: [leads](../docs/protocol.md#leads). |

No rule of safety changes, and a peer may refuse or drop a lead at any time. The price is that a lead saves time and no bytes, as the originals
still follow, and that cleanup waits for them. Giving one up is the path that a damaged disk takes already: an old copy, and loose changes.

## Acknowledging on a preview

The plan was to remove previews, and let thin net changes be the base. They stayed, since a base that has every marker is what lets any late edit
be placed without asking anyone. What changed is that a preview counts. An acknowledgement promises only that no new edit names a marker of that
checkpoint, and a preview has none of them. Purging still waits for the base.

Three exceptions: while a preview hides a change, which may be a delete; just after an admission, as reports are read from markers; and past a write-off.

Sending a base one segment at a time made background jobs needless, and they are gone.

## Wrong guesses

- **"Whoever has a stream's last change to a document has its earlier ones."** Feeds skip by that. But a peer passes on what waits on its lead,
  and has not got what came before. Its neighbour then never sent that, and said that the checkpoint was held (`Feed::note_heard`).
- **One net change will do for a whole part.** Its sites come back at once, each with a slightly different end. So a net change leaves out its last 300 changes.
- **Chance would cut a link between a lead and its originals.** It hardly ever did. The fuzzer has a move for that, and most faults came from it.
- **A lead can go as soon as its originals stop.** That is when a ship's link has dropped, and the text would vanish before its readers' eyes.
- **Whoever owes the markers knows it.** A shipmate can bring a preview while the parent is replaying the same changes, which are then dropped as
  duplicates. The parent owed nothing more, and the peer never finished joining. Refusing its word that the checkpoint is held used to mend that, and went
  with acknowledging on a preview. Now the other links subscribe again, but only once they are ahead, so that a gateway's thousand previews do not cost a thousand rounds.
  At first they did so only for a document's first preview. But a parent's markers end at the preview that it knows of, so a newer one counts too (2 seeds in 111,000).
- **A view shows all that its peer holds.** A lead does not, once a base has come beneath it. A delete that waited for its target found nothing there,
  and counted as finished. It was found by reading, and no seed had shown it.
- **Whoever gives up a lead should carry all that waited on it.** That includes its authors' last few hundred changes. Their deletes were issued again without
  their targets, and an author who came home saw its deleted text again. The check from outside found that, and the fuzzer's checker had excused it.
- **What is journalled needs no old copy.** A preview can back a lead, and lack the marker that an edit on the lead names. The user's own text then vanished.
- **A journal's summaries say whether a preview fits it.** They leave out text that came and went, and its anchors with it. The preview fitted until one late
  edit had the journal applied change by change, and then hid the user's own. The anchors are now read from the changes themselves.

## What is left

- A lead is not written to the base, so the originals cross every link once.
- Shipmates do not merge old copies that were leads.
- Staged chains outlast a link, but not a restart.
- **Still open:** seed 1561833875 at 13abcc9. After 2,000 starts a vote was 20 KB, and the leader, behind 2 kbit/s, lacked those edits. It polled every 8 s,
  the votes filled the link, and a lead's net change that had no room held back the originals. Three scripts of that shape all caught up within ten
  minutes, so nothing was changed. A voter could wait for twice its vote's crossing before it votes again.
- No script shows that a base which counts on markers beneath another neighbour's preview is turned away (`Intake::is_overrated`). That was found by reading.
- `heal`'s `delay_p99` is the slowest readmission, and misses its bound of 60 s: 75 s at 4c92adf, and 60.2 s with seed 202, though 37 s at 077db56 (simulated). One removed peer with a
  busy document open has over a hundredth of the pairs. In the run of 75 s, it first subscribed after 70. In a short run that we traced, the request waited behind its sponsor's
  previous batch, crossed links that were full of previews, and then lost its leader as the tree moved. We had blamed a change to leads, and without that it is 79 s.
