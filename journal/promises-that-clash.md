# Promises that clash

The stories hold each line of [their list](../rigs/stories/PROMISES.md) at its strongest. In four places, keeping one line would break another. None of them loses text. The arguments are model-labelled, and have had no second reader.

| What gives way | When | What keeping it would cost |
|---|---|---|
| T3: nothing changes order unless reported `moved` | A removed peer's insert and a concurrent one stand at one place, and only a third peer has seen both. | Their order rested on keys that cleanup has dropped: [a test proves it](bugs/concurrent-edits-change-sides.md). To keep those for a peer that may never return is to hold cleanup up for it. To call both edits `moved` is false in every history without the third peer (R5). |
| T4: a member's edit is never reported | With no council in reach, a member types within a returned ship's stranded passage, which then has to move. | The edit must move with its passage, and T3 demands a report of that. It would be spared only if the member were not shown the passage, or could not type there, against S2 and S6. |
| M14: a retired inviter's tickets still work | The ticket was made at sea, and the council first hears of it after the retirement. | The retired key can sign the same bytes afterwards, with any date. Whoever finds a retired operator's laptop could then invite operators. |
| M12: a ticket from sea gives reading at once | The link was up between the invitation and its use, and is down again. | The council got the ticket, so that it works ashore (M14). The ship cannot know whether it was used there, and a second holder must get nothing (M12 itself). To keep unused tickets aboard would end them with their inviter's laptop, and widen the row above. |

Two other breaches of T4 are no clash, and [stay open](bugs/bystander-waits-for-a-claim.md): a write-off withdraws every edit beyond its cut, and an edit whose anchor was deleted is called `moved` though the marker has kept its place.
To hide those reports would make the stories pass, while the edits were withdrawn all the same.
