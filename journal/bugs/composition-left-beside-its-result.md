# A colleague's edit left an input method's draft beside its result

- Class: wrong
- State: mended
- Found by: not recorded
- Cases: none
- Test: `a composition is replaced by its result, though a colleague has written beside it: %j, %j` in `web/tests/typing.test.ts`, `an edit that waits for a composition is warned of, and shown once that has rested for long` in `web/tests/typing.test.ts`

**How it showed.** With an emulated input method, a colleague's edit right at the start of a composition, or a line break
earlier on its line, left both: "にほ日本".

**Cause.** CodeMirror must draw that text node anew, and the browser then forgets which text was being composed.

**Fix.** While a composition lasts, the editor holds back a change to its line, and all that follow (`HeldChanges`). The
replica takes them as usual, and typing is carried over them, so saving goes on.

**Cost.** Those edits are shown late, and the document says "May be out of date" meanwhile. A composition that holds some
up is ended as it stands once it has rested for 15 seconds.

**Independent reading.** The first reader made this fix. Three of its seven stories fail without
it. It was tried only with Chromium's emulated input method, and on no phone.
A second tried 24 more stories, with fences, headings, CRLF and edits inside the draft. [One failed](reopened-word-left-beside-its-result.md). In 30,000 random
runs of typing over held changes, the editor and the replica agreed, and no character was lost or doubled.
