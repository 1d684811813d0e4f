# Healing a fork

Some forks cannot be prevented, such as that of an only voter whose machine is rolled back. Each side keeps its edits, but nothing brought them together.

Three ways were weighed. Only the last was built, so there are no numbers to compare.

| Way | For | Against |
|---|---|---|
| The abandoned side takes the other's ledger, and strands what that lacks. | It keeps its keys, and its authors get reports. | Every stored level names a checkpoint of a ledger that is gone. Both sides may have given one number to two newcomers. |
| A member carries the edits home under their own ids, as it does a retired peer's. | Claims make that happen once, and authors keep their text. | Cleanup on that side has left only the live characters. Their ids have gaps that nothing would fill, and every later cut would list them. |
| A member makes them anew, and a hidden document maps old ids to new. | It uses only ordinary edits, so no rule of the protocol changes. | The text has a new author. Two members that do it while apart double it. |

A character's id says which side has changed what, with no common text to compare with. An id that this side never had is an insert.
One that the other side had, and does not show, is a delete. That fails as a proof in a document that is in its trash, on an old copy, and for ids that it wrote off. Nothing is deleted there.

The map must be the fleet's, since a crew's laptops all have the same edits, and each is joined anew by itself. It costs a line for each run of ids that comes home, and is kept for good.
