# An entry that is appended after one of two equal choices can raise a new conflict

- Class: wrong
- State: open
- Found by: an independent test on real peers
- Test: none

**How it shows.** A conflict reaches the end of a text. Apart, two people settle it alike, and one then appends a line. The passage is marked again. If both typed its last words, their second copy can stand after the new line, under that mark. Nothing is lost, and one **Keep** or **Use this** ends it.

**Cause.** A settlement at the end of a text is broken by whatever follows it, which is how a longer choice is caught. And [copies go only if they stand side by side](a-side-lacked-a-word-that-went-as-a-spare-copy.md).
