# The pages for the trash, renames and history leave things out

- Class: promise
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `a restore says what the document is called, if its name has been used again`, `a name that ends in a slash moves into that folder, and one of spaces moves nothing`

No text is lost by any of these. Their states are from reading the page's code.

| Fault | State |
|---|---|
| The plan of "Go back in time" showed unchanged documents first, and gave trashed ones "0 characters back". It did not say that the moment itself is left out. | Mended |
| After a restore whose name has been used again, the page does not say that the document is now "route (2).md". | Mended |
| "New since you last looked" goes at a reload, though nobody has clicked it. | No fault: opening the document is the look |
| Renaming a document to "archive/" is refused, though the manual gives that form for a move. | Mended |
| Among the collisions, a document that was deleted and renamed has no Delete, and a name that was given twice has no link to its other document. | No fault: both are done from the document, one click away |
| Renaming a folder to only spaces moves its documents to the top level, with no question. | Mended |
| A reload forgets a chosen version that is not among the newest 50. On a phone the list of versions shows under three rows. | The list now grows to the chosen version. The short list scrolls. |
