# A document full of control characters froze the tab

- Class: hang
- State: mended
- Found by: the audits of 0d7b917
- Cases: `zeros_freeze_the_editor`
- Test: `a document of %s opens, and takes a log entry` in `web/tests/odd-text.test.ts`

**How it showed.** 512 KiB of NULs had not opened after a minute.

**Cause.** Each got a box, and a long line can have 50,000 drawn at once.

**Fix.** A run is one box, and at most the thousand nearest to the cursor are drawn. The text that has the rest is tinted.

**Cost.** None.

**Independent reading.** The page's code was read, with no finding. No new input was tried.
