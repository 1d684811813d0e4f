# A held key took every document back

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `neither a held Enter nor a double click takes every document back` in `web/tests/history.test.ts`

**How it showed.** In **Go back in time**, one button first asks what would change, and then restores. Enter, held for a second, did both, so every laptop's documents went back before anyone had read the list.

**Fix.** No dialog heeds a repeated Enter, and no grave button the second click of a double click. The trash's **Restore** now ignores that click too, since the next row's button comes under the pointer.
