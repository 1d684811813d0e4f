# The side of a corrected restore quoted lines that its rival had appended

- Class: wrong
- State: mended
- Found by: `fuzz --crossings`, seed 4400000537, which also fails at 29b24160
- Cases: none
- Test: `the_side_of_a_restore_that_was_corrected_twice_has_no_lines_that_a_rival_appended`

**How it showed.** A ship wiped a text, restored it and corrected it, while the shore appended two lines. The ship's side had those lines too.

**Cause.** The wording of the restore gave way to those of its corrections, and the merged text filled the rest. Appended lines have no seal to say whose they are.

**Fix.** That wording still says where its author's text ended.
