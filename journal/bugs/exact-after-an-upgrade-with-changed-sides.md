# After an upgrade, an edit was reported `exact` though its neighbours had changed sides

- Class: wrong
- State: mended
- Found by: the story `upgrade`, seed 700226112, in one run of three, at 99ab5b2d
- Test: `a_passage_rests_on_the_next_character_once_its_author_has_deleted_the_one_that_it_began_at` in `crates/protocol/src/upgrade/from_16/reports.rs`

**How it showed.** As `T3/changed-sides-reported-exact`, five times in 1,310 reports. Two characters stood in one order on one peer, and in the other in the last text. The story's other promises held.

**Cause.** All five were one edit, which the first release had saved at sea. Its passage began at a character that its author had since deleted, so the conversion
[gave it its anchor for a footing](needless-unchecked-after-an-upgrade.md). The true footing lay further left, and two other peers had deleted that, so `moved` was due. Only a shipmate saw the change of sides.

**Fix.** The conversion plays the journal again on its base, and finds each footing with the code that a new edit uses. A withdrawn edit is in no journal. If its anchors lead to a character that its author had deleted,
it gets its footing from the old copy. With no old copy it keeps that character, and its report may be `unchecked`.
