# Someone is always away

## The problem

Three faults showed on real peers, each only while an unrelated member was silent.

| What happened | Why |
|---|---|
| An edit to a line that the shore had deleted was reported `exact`. | It never died, so nobody issued it again, and only a re-issue compared anything. |
| A revoked ship got no refusals, and was told that its edits would go by themselves. | Only dead changes were refused, and these died only of cleanup. |
| A member's own edits were not delivered. | It waited for stable to pass a lost carrier's claim, to be sure that the revoked author's changes were dead. |

All three used the death of a change as a signal, and death came from cleanup. With 600 peers, cleanup is always days behind.

## Why 100,000 seeds and 340 outside runs missed them

- **Both judged only after everyone was back.** Their last step was to heal all links and wait for the markers to go. That step supplied
  exactly the death that each of these was waiting for. A wait that ends by itself before anyone looks cannot fail.
- **`exact` was the default, and was never asked for a reason.** We had been burnt by false `moved` reports, so the checker demanded
  proof of those. It even failed any `moved` for an edit that was never issued again: it had the fault written into it as a rule.
- **The checker took the protocol's word for what a revocation means.** A revoked peer's edit might live or die, so long as it was
  told. Nothing said that a thief must fail, or that a shipmate who loses text must hear of it.
- The fuzzer revoked at most one peer, and only one that believed itself a member.

Now half of the seeds are judged with a member still away, and then again with it back. `exact` fails if a cut had deleted the
anchor by the time of the return.

## What to report of an edit that never died

| Option | |
|---|---|
| Withdraw and issue again at every return | One path instead of two. But the usual return would need a claim, which restarts every feed in the fleet, and its edits would wait for the catch-up. Edits that a shipmate has handed in cannot be withdrawn at all. Not built. |
| Judge on admission, as before | The peer has not seen the fleet's deletes yet. |
| Judge when a neighbour has nothing more to send | That neighbour may be a shipmate who is as far behind. The fuzzer showed this for re-issues, in 1 seed of 3,000. |
| **Judge on holding a checkpoint from after the admission** | Chosen. The council makes one at once after an epoch, and it needs nobody's word. The changes are kept in a slot of their own until then. |

A delete by a shipmate does not move an edit, just as in a re-issue, where the crew's changes are replayed in order.

## What the stricter check then found

Its first runs failed 6 seeds in 1,500, and each round of fixes left fewer. All are simulated.

| Wrong report | Cause | Now |
|---|---|---|
| `exact`, from a claim | A claim is a rehearsal. One was granted 1,100 s after it was made, and another was made on a stale copy. | The author looks at the fleet's copy too. |
| `exact`, of its own re-issue | It issued on a copy that a shipmate had called fresh. | It looks again after catching up. |
| `exact` over an earlier `already-gone` | A second removal made it look again, after the markers had gone. | A second look never says `exact`. |
| `exact`, of an edit that was given up and lived on | Neither path looked at it. | It is judged if the fleet lacked it. |
| `moved` | The anchor was purged, and the author's own later delete had done it. | All its own deletes count as its own side. |
| `exact` | The anchor was purged, and the author had deleted it too. | Only a delete that is stable can have purged it. |
| `exact`, after a second removal | The look waited for the second return, and the first one's rivals then passed for shipmates, or were purged. | It looks as soon as it has caught up, member or not. |
| `exact`, after damage | The fleet's delete was stranded with the rest of the journal, and so passed for a shipmate's. | A delete in a cut counts as the own side only if the crew made it. |
| `refused`, on a retired laptop | A shipmate delivered the edit, but damage had taken the change whose report was to be corrected. | A refusal is held against the cut whenever it is read. |

One `moved` stays that no text bears out, in about 1 seed of 7,000. A carrier claimed, and never issued; another then did, and the edit kept its
place. Nobody can know whether the first version was shown, and a false `exact` is worse, so the check allows this.

One wait was found too: a lone voter with no neighbour left never called a document fresh, so it never claimed.

**Wrong guess:** that whatever a returning peer holds before it reads of its removal was seen on board. A stalled link still has the
shore's last edits queued, and delivers them ahead of the ledger. The first version of the check excused those, and so passed a planted `exact`.

## One moment to look

Most rows of that table have one root: the peer looked when it happened to let a change go, and by then the markers might have gone.
But a peer that has been admitted holds up cleanup until it acknowledges a checkpoint from after its admission. So it looks just before
that, at every edit that the fleet lacked, whether alive or stranded. What it finds of a stranded one is kept with the old copy. No later look
turns a finding into `exact`.

| Option | |
|---|---|
| Say `already-gone` or `moved` whenever the markers have gone | A shipmate that returns a day after the first would be told that of every delete. |
| Have a carrier claim again if its forecast has come out wrong | In a busy document some forecast is always wrong, and each claim restarts every feed. Not built. |
| **Look before acknowledging** | Chosen. It sends nothing, and writes only if it finds something. |

It cannot help an author whose edits were carried and cleaned past before its own return. That one has the claim's word, and what the text still shows.

## Three seeds from a fresh start

Our long runs had mostly begun at seed 0, so they repeated each other. These three came from random starts, and were read at `9923177`.

| Seed | What happened | Now |
|---|---|---|
| 734101329 | A joining peer lost an edit to a torn write, before answering. It answered the retry with `joining`. That is right, and the check was wrong. | The check allows it, if the peer does not show the first try. |
| 734103650 | A claim said `moved`, and its carrier left before acting on it. By its next claim the text in question was gone, but the first word stood. | A carrier's newer claim replaces its older one, and repeats `moved` only for a version that was really issued. |
| 3120016766 | An insert was typed and deleted. A shipmate's text then arrived to its right, and was carried to its left. That counted as passing its neighbour. | Text that arrived later is not the neighbour that it had. |

Each is a script in `tests/simulated/reports.rs`.
