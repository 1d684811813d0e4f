# On a phone, the conflict panel hid the text

- Class: promise
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `on a small phone, the conflicts leave room for a linked passage, and for the text under Find` in `web/tests/conflicts.test.ts`

**How it showed.** "Go there" left its passage out of sight. With Find open, no text was left at all.

**Cause.** The panel comes after the scroll, and could take half of the page.

**Fix.** A passage that is pointed out is brought back into view when the editor shrinks. On a small screen the panel takes about a third, and gives way to Find.

**Cost.** More scrolling within the panel.
