# Choosing a side deleted the rest of a manual

- Class: lost
- State: mended
- Found by: an independent test of conflicts, and two of the page
- Cases: `side_deletes_the_manual`, `side_deletes_a_section`, `side_number_means_another_wording`
- Test: `a_side_that_knows_only_its_own_line_of_a_restored_manual_is_partial` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** A ship corrected one number while the shore wiped and restored the manual. Settling with the ship's side left 49 of 3,477 characters.

**Cause.** A seal knows one line, but that was listed as the wording of the whole conflict. Also, `--side N` went by a list that could change under one id.

**Fix.** A side is partial unless it is proved to reach both ends of the passage (`seals/wording.rs`). The last bits of an id cover the sides, and `--side` refuses an id whose sides have changed.

**Cost.** In `fuzz --crossings`, half of the conflicts have fewer than two sides that can be chosen with one click.

**On the page.** A returning ship's side ended in "LLine", and after a cut in mid-sentence a side had a colleague's words. Those two have not been played again in a browser by an independent tester.
