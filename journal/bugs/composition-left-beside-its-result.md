# A colleague's edit can leave an input method's draft beside its result

- Class: wrong
- State: open
- Cases: none
- Test: `known issue: a composition is replaced by its result, though a colleague has written just before it` in `web/tests/typing.test.ts`

**How it showed.** With an emulated input method, a colleague's edit right at the start of a composition, or a line break
earlier on its line, left both: "にほ日本". The editor and the peer agree, so the typist sees it. A real input method may begin
again instead.

**Cause.** CodeMirror must draw that text node anew, and the browser then forgets which text was being composed.

**Fix.** None yet.

**Cost.** None.

**Tried.** Nothing in code. The page cannot tell afterwards whether the input method went on or began again. What is left to
try is to hold the peer's messages back until the composition ends. On phones every word is a composition, so that would
delay saving and others' edits, and it needs a real device to judge.
