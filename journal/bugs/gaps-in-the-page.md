# Small gaps in the trash, search and dialogs of the page

- Class: promise
- State: partly mended
- Found by: an independent trial of the page
- Cases: none
- Test: `search finds an attachment without its accents, and does not say that it found nothing`, `a file that is renamed while it is shown stays on the page`, `a caption has no backslash, and a move warns of its pictures`, `a fetch can be cancelled`, `a folder with one document comes back with its attachments in one step`, `a protected folder offers no new document, and nothing to restore`, `at 390 px the disputed word of a long line is in view`, `a tablet is not told to run a command`

**How it shows.**

- The trash cannot show a file before it is deleted for good, or restore a folder and its attachments in one step.
- Moving a document breaks its links to pictures, unannounced.
- "Bring back" shows counts of characters, from which nobody can tell a thief's edits.
- Search says "Nothing found" above the attachments that it lists, and "tromso" does not find a file called Tromsø. A fetch cannot be cancelled.
- At 390 px the Parcels table is unreadable, and "It now reads" can hide the disputed word.
- A JPEG that replaces a PDF is not shrunk. Captions show escaped underscores. A file that is renamed while it is shown is said not to exist.
- A protected folder offers New document and Restore, and lists refused keys as fragments. A tablet is told to run `driftline run`.

**Fix.** Each but those below has a small change of its own. Only the tab that asked for a fetch offers to cancel it, since the list does not say who asked.

**Left,** and not tried.

- The trash cannot show a file, since the API has no way to read one from there.
- "Bring back" shows only counts, since the text is on its holder's laptop alone.
- Keys that are refused in the moment before the editor locks are listed one by one.
- A JPEG that replaces a PDF is not shrunk, though the page asks first.
