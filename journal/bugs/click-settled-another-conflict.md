# A click could settle another conflict

- Class: wrong
- State: mended
- Found by: trying the page
- Cases: none
- Test: `a link opens the conflict that it stands over, which is shown in its line` in `web/tests/conflicts.test.ts`, and the test after it

**How it showed.** The panel held its conflict by its number in the list. A link to the second opened the first, and when a colleague settled one, the next one's buttons came under the pointer.

**Fix.** It is held by the id of the character before it, and buttons that come or move take no click for a second. Measuring the card's place for that was a wrong turn: a resized window dimmed the buttons at the next poll. The rows above it are counted instead.
