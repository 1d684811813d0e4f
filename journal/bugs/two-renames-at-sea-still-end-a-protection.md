# Two kinds of rename at sea still end a protection

- Class: promise
- State: mended
- Found by: an independent test of the fixes
- Cases: `leftovers.py a_renamed_folder_of_attachments_loses_its_protection`
- Test: `a_protection_follows_a_folder_of_attachments_and_a_rotation`, `a_protection_from_an_earlier_build_follows_no_rename_that_it_knows_by_name`

**How it shows.** The office protects `manuals` while a ship is away, and the ship renames it. The manual says that both names are then protected.
In these two cases only the empty old name is. A laptop that is no editor then deletes a manual, and neither `status` nor `collisions` says anything.

| The case | Its control, which holds | Cause, by reading |
|---|---|---|
| The folder has only attachments, such as PDFs. | It has one document too. | Only documents' lines record a folder's moves. |
| Last year's `manuals` is called `old`. The ship renames `old` to `older`, and `manuals` to `old`. | It renames `manuals` to `books`. | A protection lists its namesakes by name, so whatever is called `old` later is left out. |

The protection of the new name also ends, with no word, when an editor moves the last of the original documents out of it, though newer ones stay. That was seen once.
[The fix](a-crossed-rename-ends-a-protection.md) names none of these among its limits.

**Fix.** Each rename of a whole folder adds a line with a random id to the fleet's table `renames`, in the same commit. A protection lists the ids that its author knew, and follows the others in their order.
So it depends neither on what the folder has in it nor on names that are used again. The documents' lines still count, for renames that an earlier build has made.

**Cost.** One line for each rename, and the last 1,000 are kept.

A test of this fix found that a protection from 0.13, which knows no ids, also followed renames that 0.14 had made long before. Such a line now goes by its namesakes, as it did.

**Not chosen.** The attachments have lines for their moves, but only the holders of that folder have those, and the core cannot read them.
