# A logger's half line was imported, and then doubled

- Class: wrong
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_loggers_half_line_waits_for_its_end_and_holds_up_no_update` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** "temp -2", a pause of 8 s, a colleague's note and then "5.5" gave "temp -2Bo note" and "temp -25.5".

**Cause.** After five seconds, all of an open file was imported.

**Fix.** A half line that is added to an open file waits for its end, or until the file is closed. An update does not wait for it: the old file is kept, and the line comes from there.
