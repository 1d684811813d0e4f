# The pages for the trash, renames and history leave things out

- Class: promise
- State: partly mended
- Found by: an independent test of the page
- Cases: none
- Test: none

No text is lost by any of these. Their states are from reading the page's code.

| Fault | State |
|---|---|
| The plan of "Go back in time" showed unchanged documents first, and gave trashed ones "0 characters back". It did not say that the moment itself is left out. | Mended |
| After a restore whose name has been used again, the page does not say that the document is now "route (2).md". | Open |
| "New since you last looked" goes at a reload, though nobody has clicked it. | Open |
| Renaming a document to "archive/" is refused, though the manual gives that form for a move. | Open |
| Among the collisions, a document that was deleted and renamed has no Delete, and a name that was given twice has no link to its other document. | Open |
| Renaming a folder to only spaces moves its documents to the top level, with no question. | No fix is on record |
| A reload forgets a chosen version that is not among the newest 50. On a phone the list of versions shows under three rows. | No fix is on record |
