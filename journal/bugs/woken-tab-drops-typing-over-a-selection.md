# A tab that is just waking drops what is typed over a selection

- Class: promise
- State: open
- Found by: an independent tester of the last fixes
- Cases: `woken_tab_drops_typing_over_a_selection`
- Test: `woken_tab_drops_typing_over_a_selection` in `rigs/cases/page.mjs`

**How it showed.** Over plain HTTP, a tab woke after another had saved its typing, and the peer was slow. Its user selected "Fuel" and typed "Water". The word was neither saved nor listed (P1). It never shows in the editor.
An input method's result goes the same way, and a cut and paste leaves the text twice.

**Cause.** The editor refuses the whole change if it deletes saved text. The selection stays, so each further key is refused too.

**Fix.** None yet. It came with [the fix for Backspaces](woken-tab-deletes-saved-text.md), at 84d0ca1e, which names it as a cost.
