# A line between two added lines was a conflict

- Class: wrong
- State: mended
- Found by: following the manual on real peers
- Cases: none
- Test: `a_line_may_come_between_two_that_were_added_one_after_the_other` in `crates/protocol/src/seals/tests/mod.rs`

**How it showed.** Two people added different whole lines while a third peer was restarted again and again. That gave 16 conflicts, whose sides lacked the other's lines.

**Cause.** Lines that one author adds side by side share a seal, which demanded that they stay side by side. An interruption had that seal published.

**Fix.** Whole lines may stand between them, and an edit that goes on with them gives each piece a seal of its own.
