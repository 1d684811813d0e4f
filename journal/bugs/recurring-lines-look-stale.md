# A save whose lines recur is taken for a stale one

- Class: wrong
- State: open
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `known_issue_a_save_that_returns_to_an_earlier_value_is_taken_for_a_stale_one` in `crates/daemon/tests/processes/habits.rs`

**How it shows.** A lone writer saves "pump: on", and then "pump: off" with "heater: on". The document and her file keep "pump: on", and her wording is only in a conflict. All of 30 status files that a script rewrote went so. b400a554 takes that one save, but garbled 26 of the 30 with no conflict.

**Cause.** `nearest` in `files/versions/reading.rs` picks an old version, since its lines recur. The bytes are those that a stale editor would save.

**Also new since b400a554**, and with no test yet:

- After a log is rotated, its old rows come back into the new file, under a conflict.
- In a folder that was once mirrored, a plain `import` of a correction to a colleague's newer line is a conflict.
- A save that replaces the last two lines by one with no line end is refused as cut off.

**In b400a554 too:** a line that is appended again to a log that a colleague has cleared is taken out again. A logger's half line can be doubled around a colleague's append. Both show a conflict.
