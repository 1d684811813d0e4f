# A report says `unchecked` where it once gave the outcome, or is left out

- Class: promise
- State: open
- Found by: a second reading of [the changed checks](../changed-checks/since-the-first-release.md)
- Cases: none
- Test: `a_delete_is_unchecked_if_a_shipmate_carries_it_and_its_markers_go_during_a_second_removal` in `rigs/lab/tests/simulated/reports.rs`, which demands the weaker answer

**How it shows.** A shipmate brings a delete home, and its markers go while its author is removed again. The report said `already-gone` at d614c6e3, and now says `unchecked`.
After a write-off, a damaged author can also have no report of an edit that has no text left, but only a loss. `left_by_a_write_off` excuses that, against R3.

**Cause.** Since f599a43b [a report is worked out from its receipt and the text](../reports-from-receipts.md), and what the peer saw earlier is not kept. No fix has been tried.
