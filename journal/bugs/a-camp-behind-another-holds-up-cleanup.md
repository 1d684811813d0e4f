# A removed camp that reaches only another camp returns, and holds up cleanup again

- Class: hang
- State: partly mended
- Found by: an independent test of the fixes
- Cases: none
- Test: `a_camp_that_reaches_only_another_camp_holds_up_no_cleanup_even_after_a_return`

**How it shows.** A camp reaches another camp, but not the base. An operator removes it, as the status advises. It soon returns, and cleanup waits until its link heals. Nothing is lost. A camp that reaches nobody stays removed.

**Cause.** Rows go up the tree, and a side link is no part of it. So the camp held each checkpoint, and could not say so.

**Fix.** A peer with no quorum sends its rows over its side links, and the other camp passes them on. Nobody need remove it any more. That costs a row for each checkpoint on that link.

**What is left.** A camp with a folder that the other lacks cannot get all of a checkpoint by that link, and so cannot acknowledge it. It still returns after a removal.
