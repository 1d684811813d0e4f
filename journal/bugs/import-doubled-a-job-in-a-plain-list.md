# `import` doubled a ticked job in a plain list, and kept one that was struck

- Class: wrong
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `import_doubles_a_ticked_job`, `import_does_not_strike_a_job`
- Test: `changes_to_different_lines_merge_in_silence` in `crates/daemon/src/files/merge/tests.rs`

**How it showed.** A colleague put a job first, or changed the date in the title. A job that the file ticked then stood twice, and one that it struck stayed, with a warning. Of 5,460 random merges of changes to different lines, 227 that had been right had the wrong lines.

**Cause.** [The fix for rules](import-takes-a-rule-for-its-twin.md) kept a change away from any line that had a twin, or that looked like a form's under a new heading. The first line of any text passes for a heading, and the jobs of a list passed for a form.
And two lines that had each gained some words passed for [a new passage](import-split-a-new-section.md), which put a colleague's line out of order.

**Fix.** Those doubts no longer change the text, but at a rule or a blank line. The change goes to the likeliest line, and is named. A line is a form's only if another section has one like it.
A line that has only grown is the same line, and blank lines do not count towards a passage.

**Cost.** Of 72,564 of the tester's random merges, none that 88f13e35 had right is wrong or out of order. About 3 in 100 have a warning, where 6 had, and 0.3 had at 88f13e35.
If a form was really replaced by its look-alike, or the other of two equal lines was meant, a change or a delete goes to the wrong line, as at 88f13e35, but is named. The file is the same either way.

**Independent test.** Of 2,923 fresh random merges of changes to different lines, none that 88f13e35 had right is wrong, and 81 have a new warning. But a form whose heading has changed is named only if the document has a second one like it. Otherwise the change goes in unnamed, as at 88f13e35.

**Since then** [it is named](import-filled-in-another-form.md), unless only a number has changed.
