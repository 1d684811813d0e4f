# Undo made "45." of a colleague's "5.5"

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: a colleague corrects a number by typing alone
- Test: `undo and redo put nothing beside %s`, `undo leaves a lengthened word alone, also one %s`, and in a browser `undo and redo leave a number alone that a colleague has made longer`

**Cause.** Only a colleague's delete counted as a change to the word.

**Fix.** So does typing inside the word. So do a sign, decimals or a few digits at either end of a number.

**The kind.** That fix went by shapes, and missed others: "5500" became "4500", "480" became "450", and "55" typed into a blank and made "550" became "0".
Now each step of the history remembers the words that it left (`words.ts`). Undo and redo leave a place alone, and say so, if they would add to or take from a word that is not one of those.

Two people who have replaced "120" while apart see "135140", and the patches are those of a lengthened "135". They must still be able to undo. The conflict's mark tells the two cases apart:
undo gets past what a colleague's text read while it was marked, and past their undo of it.

**Cost.** An undo in the moment between the merged text and its conflict is left out, and the conflict is then settled in its panel. Three browser tests [now wait for the mark](../changed-checks/undo-waits-for-the-conflict.md).
A step that cannot go without cutting a changed word leaves the rest of that run of typing too. Each key keeps the words beside it in the history.

**Long words, and scripts without spaces.** These have no ends to compare. So each step also remembers the character on each side of it, and is left out if another letter has come to touch its own.
A colleague who adds the very letter that already stood there is not noticed.

**Under a mark.** A mark excuses a colleague's text only if it came after the user's edit, one of its wordings has that text alone between the same neighbours, and none has it joined to the user's.
At first only the last was demanded, since a prompt author's wording comes after the mark. Then an older conflict that came to mark the word excused a lengthening. Now an undo before that wording is left out, and says so.
The rival's own undo takes their wording out before it puts the old text back. If the mark went in between, the editor forgot the rival, and left "140120". That failed a browser test once. `undo gets past a rival's undo, whenever the mark goes meanwhile` has every order.
We first demanded that the mark cover no other words. But a true rival's mark takes in all that its author had just typed.
Letters that come in one change with a line break pass for a logger's line.

**Redo.** An undo that was left out stayed in the history, so its redo made "558" of a colleague's "58". That redo is now left out too.

**Tried.** At first any typing that touched the place counted. An independent test showed that a logger's next line then kept Ctrl Z from bringing a wiped log back. Now it must lie between two of the user's own letters, with no line break on either side of the change.
