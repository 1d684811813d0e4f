# Replacing a laptop can drop the named voters, or a camp's budget

- Class: promise
- State: open
- Found by: an independent test of the command line
- Cases: none

**How it shows.** After `restore-council`, `retire` and a new `join`, no voters are named, and nothing says so. A ship took two seats of three, and sailed with the council.
When a camp's only laptop is replaced, its budget is gone and the month's count starts at zero.

The cause has not been traced.
