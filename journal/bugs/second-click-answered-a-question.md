# The second half of a gesture acted on what the first had brought up

- Class: lost
- State: mended
- Found by: an independent test of the page
- Cases: a double click on Discard, and on Pause; an Enter that is held in a wording or on a search hit
- Test: `typing whose line is gone is listed in every tab, until its user discards it`, `the link is paused and resumed, and given a budget and a schedule`, `an Enter that begins editing does not go on to split the line, and one that is held in the text repeats`

**How it showed.** A double click on Discard also answered "Discard for good", and the only copy of some typing was gone. One on Pause resumed a metered link. A held Enter settled a conflict, and then split its line.

**Cause.** Each button had to guard itself, and these did not. Three earlier bugs had been mended button by button.

**Fix.** `parts/gestures.ts` guards the whole page, and the guards of single buttons have gone. A button that is meant to be pressed again and again says so. Enter repeats only in the text in which it went down.

**Cost.** Two meant clicks on one spot, within the time of a double click, count as one.

**Independent test.** A double click on a search hit still selected a word in the editor that had taken its place. Whatever replaces a link or a button now ignores that click too: `the second half of a double click on a search hit selects nothing in the text`.
