# After an upgrade, a report says `unchecked` though its author deleted nothing there

- Class: promise
- State: mended
- Found by: `make upgrade-fleets` at baa77075, seeds 587307287 and 587307288
- Cases: none
- Test: `a_passage_rests_on_the_next_character_once_its_author_has_deleted_the_one_that_it_began_at` in `crates/protocol/src/upgrade/from_16/reports.rs`

**How it shows.** Two of four upgraded fleets broke R5, in 5 of their 3,284 reports. Every other promise that the story checks held, over 14,107 saved edits.
Four runs from before reports came from receipts had all passed.

**Cause**, by reading. The conversion finds a footing by following anchors back to a character that a checkpoint had. The author may have deleted that one before typing on, and it is then no footing:
a real one is live. Once its marker was purged, the answer seemed to hang on a character that the author had deleted.

**First fix.** Such an insert got its anchor for a footing, which is all that the first release went by. That gave [a false `exact`](exact-after-an-upgrade-with-changed-sides.md), whose fix took its place.

Before it, one of those two seeds broke R5 again, and after it neither did. That is few runs. A third kept R5, and failed otherwise: two of its peers ended by SIGHUP, probably from the shell that had started the run.
