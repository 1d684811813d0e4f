# A power cut at the answer, in the poll of a give-up

The storm cuts the power as a client hears "saved", and demands the edit in the text after the start. In one seed the peer read the document's give-up in the poll that saved the edit.
It withdrew the edit before the cut, and still knew its retry afterwards, so the commit had lasted.

That step now passes if the peer has read the give-up of that very document. The checker judges the edit at the end, like any other that a give-up takes.

**Second reader's verdict: weaker, and right.** Read, and not run. A document that is given up reads without the edit, so the old check blamed a sound peer. In every other document an answer before the sync still fails.
