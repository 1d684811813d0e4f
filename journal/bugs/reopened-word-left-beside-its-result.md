# A word that an input method had only opened again was left beside its result

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `so is one that ends at once, even a word that was only opened again: %j, %j` in `web/tests/typing.test.ts`

**How it showed.** An emulated input method opened "ice" again, as a phone's does with the word at the cursor. A colleague broke
the line before it, and "iceberg" was chosen. The text was "iceiceberg".

**Cause.** Edits were [held back](composition-left-beside-its-result.md) only once a composition had changed the text.

**Fix.** They are held from its start.

**Cost.** On a phone, a cursor that rests in a word can hold up edits to its line for 15 seconds. No phone was tried.
