# A rare choice drops both versions of a line

- Class: wrong
- State: open
- Found by: `fuzz --crossings`, seed 778000580, which also fails at 5d386a62
- Cases: none
- Test: none

**How it shows.** One author types a line anew with another last word, and then deletes its first. The other wipes the next line and undoes that. The two lines change sides, under a conflict. The second author's side quotes both lines, but its result has neither version of the first. The preview shows that, and the settlement can be undone.

**Cause.** Not traced.
