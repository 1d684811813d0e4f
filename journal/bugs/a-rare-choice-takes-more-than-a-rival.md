# In about one crossing in 1,000, a choice takes more than a rival wording

- Class: lost
- State: open
- Found by: `fuzz --crossings`
- Cases: none
- Test: none

**How it shows.** Each takes several edits by both sides, or an edit after the meeting. The preview shows what goes, and the settlement can be undone.

| Seed | What a choice does |
|---|---|
| 771202392 | Deletes a line that the rival added in the place of one that it had deleted, and then corrected. |
| 1583471600 | Deletes a later word, whose author then deleted the garbled word beside it, and so has a side. |
| 771201281 | Brings back a word that was deleted later from a pasted line. |
| 1583471664 | Nothing: it is withheld, though both changes were within a word. One was issued again after a removal. |

**Cause**, by reading. A published seal says neither which lines it replaced nor which conflicts its author had seen. See [choosing a side](../choosing-a-side.md).
