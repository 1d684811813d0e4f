# A typed wording vanished after a rename, and an untouched one came back and took the keys

- Class: lost
- State: mended
- Found by: an independent test of the page
- Cases: a rename while a wording is typed; Edit with no typing, and a later conflict in that place
- Test: `a wording that is being typed outlasts a rename of its document`, `a box in which nothing was typed does not come back with a later conflict`

**How it showed.** After a colleague's rename and edit, the box and its text left the editor's page with no word. A box that was opened and left came back with a later conflict, and took the rest of a sentence.

**Cause.** A draft knew its document by name. An untouched draft never ended, and took the focus whenever it was drawn.

**Fix.** A draft goes by its neighbours' ids and its document's identity. An untouched one ends when its box closes. Only a new one takes the focus from elsewhere.
