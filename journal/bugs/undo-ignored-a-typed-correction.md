# Undo made "45." of a colleague's "5.5"

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: a colleague corrects a number by typing alone
- Test: `undo and redo put nothing beside %s`

**Cause.** Only a colleague's delete counted as a change to the word.

**Fix.** So does typing that joins the word.

**Cost.** Undo also leaves a word alone once a colleague has put a full stop after it.

**Tried.** At first any typing that touched the place counted. An independent test showed that a logger's next line then kept Ctrl Z from bringing a wiped log back. Now it must join one of the user's own letters, with no line break on either side of the change.
