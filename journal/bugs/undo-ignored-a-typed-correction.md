# Undo made "45." of a colleague's "5.5"

- Class: wrong
- State: partly mended
- Found by: an independent test of the page
- Cases: a colleague corrects a number by typing alone
- Test: `undo and redo put nothing beside %s`

**Cause.** Only a colleague's delete counted as a change to the word.

**Fix.** So does typing inside the word. So do a sign, decimals or a few digits at either end of a number.

**Left.** As many digits at one end as the user had replaced: "5500" becomes "4500", and "480" becomes "450" if the user had changed only the 5. Nor is it seen if the user had deleted nothing, or for a point that is typed by itself. Counting that too failed three browser tests, since two people who had replaced one number while apart could then not undo. The editor cannot tell the two by their patches. It would have to be told what the colleague had seen. See `known issue: undo leaves a number alone after a colleague has doubled its length`.

**Redo.** An undo that was left out stayed in the history, so its redo made "558" of a colleague's "58". That redo is now left out too.

**Tried.** At first any typing that touched the place counted. An independent test showed that a logger's next line then kept Ctrl Z from bringing a wiped log back. Now it must lie between two of the user's own letters, with no line break on either side of the change.
