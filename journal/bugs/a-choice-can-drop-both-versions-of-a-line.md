# A rare choice dropped both versions of a line

- Class: wrong
- State: mended
- Found by: `fuzz --crossings`, seed 778000580, which also fails at 5d386a62
- Cases: none
- Test: `a_choice_does_not_drop_both_versions_of_a_line`

**How it showed.** One author types a line anew with another last word, and then deletes its first. The other wipes the next line and undoes that. The two lines change sides, under a conflict. The second author's side quotes both lines, but its result had neither version of the first.

**Cause.** The rule that drops it was not traced. No rule looked at the result as a whole.

**Fix.** [A last check](../a-last-check-of-each-choice.md) withholds a choice that drops a rival's sentence and puts none in its place. The test fails without it.
