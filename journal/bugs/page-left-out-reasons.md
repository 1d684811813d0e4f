# Fleet, Link, the report and the list of documents left out what mattered

- Class: promise
- State: partly mended
- Found by: an independent test of the page
- Cases: none
- Test: `a paused ship is named as soon as there are markers, though the council gives it time` in `web/tests/fleet.test.ts`

**How it showed.** Fleet was green for two minutes while a paused ship held up cleanup. Link promised "In ten seconds" while it was paused, and advised commands beside its own buttons. The report said "Kept its place" of text in the trash. A folder that was not held, or still arriving, looked empty.

**Cause.** The pages did not use what the peer already told them.

**Fix.** Fleet names the members that are out of contact while there are markers. Link names its controls, and confirms a saved rule. The report says that a document is in the trash, or why its text is missing. The list says that folders are arriving, and an error for one that is not held leads to "Choose folders".

**Cost.** The report asks for the trash every five seconds. Left: until the council names a paused ship, the peer may say that it cannot see why cleanup waits, and that a removal frees nothing. The first did not show again in three runs with one voter. By reading, a stall is shown after two minutes, which is also how long a metered member has to answer.
