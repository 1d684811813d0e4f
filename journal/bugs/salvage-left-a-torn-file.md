# A salvage on a full stick left a torn file under the document's name

- Class: wrong
- State: mended
- Found by: an independent test of the operator's tools
- Cases: `second_salvage_keeps_the_torn_file`
- Test: `a_salvage_that_runs_out_of_room_leaves_no_torn_file`

**How it showed.** The second run put the whole text in `log (2)`, and `import` published the torn `log`.

**Cause.** Files were written in place, and their marks were not synced.

**Fix.** Each is synced as a draft and then renamed. The marks and the folders are synced before the command says what it wrote. No test cuts the power there.
