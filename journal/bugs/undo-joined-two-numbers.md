# Undo put a number back beside the one that had replaced it

- Class: wrong
- State: mended
- Found by: an independent test of the page
- Cases: none
- Test: `undo and redo put nothing beside %s` in `web/src/editor/undo.test.ts`, and in a browser `undo after settling with the wording of %s adds no digit to it`

**How it showed.** One person made 45 into 55, and another made that 60. Ctrl Z gave "4560". After a conflict was settled as 48, it gave "484". Neither was marked.

**Cause.** CodeMirror's history carries a step over others' changes by position. Its delete shrinks to nothing, and its insert stays.

**Fix.** Each step names the places where it deleted (`gaps.ts`). Undo and redo leave a place as it is, and say so, if others have since deleted some of the user's
replacement or of that word, or have typed in it while it was empty. The peer is sent only what really changes. Whole lines may still come back beside others' lines,
so that a wipe can be undone while a logger appends.

**Cost.** Once a colleague has mended one letter of a replacement, only History brings back what it replaced.

**Considered.** To put nothing back wherever others have any text. Two people who typed over one number, and whose undos cross, would then be left with no number.
So while the user's own wording is whole, undo still swaps it for the old one.

**Also.** A move whose text cannot go back is left whole. And `crossedDoubles` took a colleague's repeated digits for a crossed undo, though the user had undone nothing.
It now acts only where the user's last change was an undo. That the colleague's change is one too is still inferred from its shape.
