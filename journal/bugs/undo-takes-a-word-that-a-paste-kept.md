# Undo takes a word out of a colleague's sentence, if their paste kept it

- Class: wrong
- State: open
- Found by: `web/tests/unsaved.test.ts`, before its colleague was made to send two patches
- Test: none

**How it shows.** A colleague replaces your sentence in one patch with "Soft snow, do not land.", and both end in "land.". You undo your typing. The text is "Soft snow, do not".

**Cause.** Since 6b4c7ee1 a paste keeps the ids of the words that both texts have. The shared word is still yours, so your undo deletes it. 1018d544 typed it anew.
