# Checks that changed with the calmer Fleet page

Markers, plots and epochs are now under Details, which is closed at first.

| Check | Change |
|---|---|
| `the plot of markers ends at the present…` in `web/tests/fleet.test.ts`, and two tests of `web/tests/return.test.ts` | They open Details first. Their assertions are the same. |
| `a paused ship is named as soon as there are markers…` | It looked for the ship's name and the markers in one sentence. It now finds the name in the card, and a count above zero under Details. |
| `viewOf` in `web/tests/fleet.test.ts`, and a test each of `losses.test.ts` and `folders.test.ts` | They waited for the tile "Members in contact" as the sign that Fleet is drawn, and now for the heading "Sites". |
