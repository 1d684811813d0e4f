# A laptop with chosen folders hid its trash after a wipe, and called a document deleted for good

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: all of its documents are deleted; one is moved out and then deleted
- Test: `a laptop with chosen folders has the trash after a wipe, and does not guess that it was emptied`

**Cause.** The empty list was drawn in two places, and one lacked the tools. A document with no name that was not in this laptop's trash was taken for emptied, though such a laptop lists only part of the trash.

**Fix.** There is one empty list. Such a laptop says only that the document is deleted, and where it may still be.
