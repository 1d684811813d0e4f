# Undo takes a word out of a colleague's sentence, if their paste kept it

- Class: wrong
- State: mended
- Found by: `web/tests/unsaved.test.ts`, before its colleague was made to send two patches
- Test: `of a sentence that a colleague has reworded, undo leaves %s`, and that browser test, with one patch again

**How it showed.** A colleague replaces your sentence in one patch with "Soft snow, do not land.", and both end in "land.". You undo your typing. The text is "Soft snow, do not".

**Cause.** Since 6b4c7ee1 a paste keeps the ids of the words that both texts have. The shared word is still yours, so your undo deletes it. 1018d544 typed it anew.

**Fix.** If one change by a colleague cuts a stretch of your typing and types in the same sentence, the rest of that stretch in that sentence is theirs too (`web/src/editor/reworded.ts`). Undo leaves it, says so, and takes back the rest. A correction by hand counts as a paste does: "Take the blue sled." no longer becomes "blue".

**Tried.** Leaving the whole step made a paste of 100 lines impossible to undo after one correction. Showing the editor the whole sentence as typed anew would move the cursor and lose the authors' colours. Sharing all of the user's typing in the sentence kept a "!" that had been typed apart from it.
