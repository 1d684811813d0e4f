# One long line froze the editor

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `line_freezes_the_editor`
- Test: `a document of %s opens, and takes a log entry` in `web/tests/odd-text.test.ts`

**How it showed.** With a line of 600 kB that began like a code fence, F2 froze the tab.

**Cause.** Highlighting looked back to the start of a line of any length, and the parser is quadratic in it.

**Fix.** What is parsed is bounded in characters.

**Cost.** Lines of over 3,000 characters are not coloured.

**Independent reading.** The parser was given eleven hostile texts of the most that is coloured. The worst, `*_` repeated, took a second on a busy machine.
