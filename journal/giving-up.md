# Giving up makes a new document

**The problem.** A give-up emptied a document and went on under the same name. Nothing in a change said which of the two texts it was made on, so peers
worked that out from *editions*: a place in the ledger, kept in each document's metadata and in each receipt. And the text was put back in a second step, after the council had agreed.
Two bugs stayed open: [an unsent edit went with the old text](bugs/second-give-up-takes-an-unsent-edit.md), and [a late agreement left the document empty](bugs/late-give-up-leaves-it-empty.md).

**The cure.** The operator's peer makes a successor with a random [identity](names.md) and the readable text, in one commit. The council then closes the old identity.

| Option | Verdict |
|---|---|
| Move the name by a line in the names, in that same commit | The first plan. If the council never hears, the old document is hidden but open, and a ship's edits to it are seen by nobody. And the ledger travels ahead of documents, so for a moment the name would be free: a logger would create a third document under it. Not built. |
| **The closing names the successor** | Chosen. The name moves exactly when the old document ends. Until then the successor is listed as `log (2)`, so nothing is ever hidden. A peer that has the closing and not yet the text answers "catching up", and never with an empty text. |
| A successor's identity derived from the old one | Two operators would double the text. Kept only for the names themselves, where equal lines count once, and every peer must be able to find the successor. |
| A new field in the claim | Claims are hashed, and must keep their bytes across an upgrade. The two identities share the old string. |

**Earlier give-ups.** To leave them as they were would have kept editions for ever, since a peer that loses its ledger reads them again. So an old entry counts as a closing whose successor is derived
from its place in the ledger. Each document had stored that place, so the conversion only has to rename it. The cost: stubs of the day before the upgrade no longer match such a document.

**Went.** `Metadata::given_up` and `edition()`, the receipts' edition, `note_fetched`, `is_unwritten`, the cancelling of stubs, two conditions on kept bases, the daemon's lock, its second step and the rule for running it again
(`http/give_up.rs` fell from 121 lines to 45), and the checker's record of how far each author had read.
**Came.** `Motion::Close`, `ledger/closings.rs` (65 lines), `make_successor`, and an output that closes the sockets which watch the old document.

**A mistake on the way.** A retry must meet the receipts of the closed document. The first version sent it there whenever any receipt had its id, and a retry of a *lost* edit then took effect in the closed document, where nobody could see it. A scripted test caught that.
