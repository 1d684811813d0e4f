# An entry that is appended after one of two equal choices can raise a new conflict

- Class: wrong
- State: partly mended
- Found by: an independent test on real peers
- Test: `a_line_that_is_appended_after_one_of_two_equal_choices_raises_nothing`, `known_issue_a_line_that_comes_between_two_equal_choices_leaves_both_under_a_mark`

**How it shows.** A conflict reaches the end of a text. Apart, two people settle it alike, and one then appends a line. The passage is marked again. If both typed its last words, their second copy can stand after the new line, under that mark. Nothing is lost, and one **Keep** or **Use this** ends it.

**Cause.** A settlement at the end of a text is broken by whatever follows it, which is how a longer choice is caught. And [copies go only if they stand side by side](a-side-lacked-a-word-that-went-as-a-spare-copy.md).

**Fix.** What lies beyond another settlement too is no longer choice, and breaks neither.

**What is left.** The line can land between two copies of the last words. Only the later copy could go then, whatever its ids. But a peer that has both copies and lacks the line deletes by ids, and the two together could leave none. So both stay, marked.
