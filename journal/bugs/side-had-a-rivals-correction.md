# A side had its rival's correction in it

- Class: wrong
- State: mended
- Found by: following the manual on real peers
- Cases: none
- Test: `a_correction_inside_a_rivals_paste_is_no_part_of_the_other_side` in `crates/protocol/src/seals/tests/mod.rs`

**How it showed.** Two people gave a document the same first text while apart, and one corrected a 3 to a 4. The other's side ended with that "4", and **Use this** offered it.

**Cause.** Where a side's seals say nothing, it is the merged text without what rivals added. A correction inside a paste has a seal of its own, which was intact, and so no part of the conflict.

**Fix.** All that stands inside a rival's paste counts as the rival's.
