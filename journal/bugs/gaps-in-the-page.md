# Small gaps in the trash, search and dialogs of the page

- Class: promise
- State: open
- Found by: an independent trial of the page
- Cases: none

**How it shows.**

- The trash cannot show a file before it is deleted for good, or restore a folder and its attachments in one step.
- Moving a document breaks its links to pictures, unannounced.
- "Bring back" shows counts of characters, from which nobody can tell a thief's edits.
- Search says "Nothing found" above the attachments that it lists, and "tromso" does not find a file called Tromsø. A fetch cannot be cancelled.
- At 390 px the Parcels table is unreadable, and "It now reads" can hide the disputed word.
- A JPEG that replaces a PDF is not shrunk. Captions show escaped underscores. A file that is renamed while it is shown is said not to exist.
- A protected folder offers New document and Restore, and lists refused keys as fragments. A tablet is told to run `driftline run`.

The cause has not been traced.
