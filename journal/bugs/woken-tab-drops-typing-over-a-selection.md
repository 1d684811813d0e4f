# A tab that is just waking drops what is typed over a selection

- Class: promise
- State: mended
- Found by: an independent tester of the last fixes
- Cases: `woken_tab_drops_typing_over_a_selection`
- Test: `while shared typing is out of the editor, what %s would write over a selection is kept beside it` in `web/tests/unsaved.test.ts`

**How it showed.** Over plain HTTP, a tab woke after another had saved its typing, and the peer was slow. Its user selected "Fuel" and typed "Water". The word was neither saved nor listed (P1). It never shows in the editor.
An input method's result goes the same way, and a cut and paste leaves the text twice.

**Cause.** The editor refuses the whole change if it deletes saved text. The selection stays, so each further key is refused too.

**Fix.** What cannot be deleted cannot be selected, so the typing goes beside it. The page says so meanwhile. It came with [the fix for Backspaces](woken-tab-deletes-saved-text.md), at 84d0ca1e, which names it as a cost.

**Cost.** Until the text is back, saved text cannot be copied either, and the old word stays beside the new.

**Tried.** To keep only what the refused change inserts left an input method's first draft in the text.

**Independent reading.** The case holds in Chromium. The fix could [stop the page from saving](page-stopped-saving-after-a-replace.md), which is mended.
