# A rival's line can stand outside its conflict's mark

- Class: wrong
- State: open
- Found by: an independent test of the page
- Test: none

**How it shows.** The shore changes a procedure's revision line, step 2, and the limit in step 3. A ship that is cut off changes that limit too. The rival's line then stands unmarked, though the panel shows the sides.

**Cause.** Not traced. It still shows since choices are worked out by ids.
