# A replaced laptop was listed as a protected folder's editor, and was refused

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `operating.py replaced_editor_is_listed_and_refused`
- Test: `the_laptop_that_replaces_an_editor_is_an_editor`

**How it showed.** `folders` named the new laptop as the only editor, yet its edits got `protected`.

**Cause.** The check went by the retired peer's id, and the list by the name that both have had.

**Fix.** Both go by the present bearer of a retired or revoked editor's name, as a named voter's seat does.

**Cost.** None.
