# Two kinds of rename at sea still end a protection

- Class: promise
- State: open
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_renamed_folder_of_attachments_loses_its_protection`
- Test: none

**How it shows.** The office protects `manuals` while a ship is away, and the ship renames it. The manual says that both names are then protected.
In these two cases only the empty old name is. A laptop that is no editor then deletes a manual, and neither `status` nor `collisions` says anything.

| The case | Its control, which holds | Cause, by reading |
|---|---|---|
| The folder has only attachments, such as PDFs. | It has one document too. | Only documents' lines record a folder's moves. |
| Last year's `manuals` is called `old`. The ship renames `old` to `older`, and `manuals` to `old`. | It renames `manuals` to `books`. | A protection lists its namesakes by name, so whatever is called `old` later is left out. |

The protection of the new name also ends, with no word, when an editor moves the last of the original documents out of it, though newer ones stay. That was seen once.
[The fix](a-crossed-rename-ends-a-protection.md) names none of these among its limits.
