# A folder could not be dropped while one voter of three was away

- Class: promise
- State: mended
- Found by: `driftline-lab fuzz --folders`, seeds 2639321007 and 3574869453
- Test: `a_camp_drops_a_folder_while_one_of_two_voters_that_have_chosen_all_is_away`

**Cause.** A drop waited for most of the voters that had chosen every folder. With one of three having chosen few, that was both of the others.

**Fix.** Most of all the voters will do too, if one of them has chosen everything. A voter keeps every folder until it has lost its seat, and then waits by the same rule.
