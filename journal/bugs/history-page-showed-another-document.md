# The History page showed another document, and offered to erase it

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Test: `the page stays with its document through a rename, a reload, an erasure and the trash`, `there is a way back in time when every document is in the trash`, `two quick taps restore one row of the trash, though the next slides under the finger`

**How it showed.** After a rename and a reload it showed the next bearer of the name. It went on showing an erased secret, gave a trashed document its first name, and did not confirm an erasure. The editor called an emptied document "In the trash". "Go back in time" was gone when all was in the trash. Two quick taps restored two rows.

**Cause.** The address had a name, and the page asked only once. The empty list had no tools. Two taps are not counted as a double click.

**Fix.** The address has the identity, and the page asks for the name and the versions every four seconds. A second tap on one spot within half a second does nothing.
