# An edit that stood before its anchor was called exact, if its first character had been deleted

- Class: wrong
- State: mended
- Found by: `fuzz --voyages`, seed 4106000374 at 5d386a62
- Cases: none
- Test: `an_edit_whose_first_character_is_deleted_stays_behind_an_anchor_that_a_thief_had_hidden` in `rigs/lab/tests/simulated/reports.rs`

**How it showed.** A thief deleted a word, and a returning ship's edit to that word was anchored further left. The thief was revoked, and the word came back, now behind the edit. The edit's report said `exact`.

**Cause.** The judge held only the first character of each insert against its anchor, and somebody had deleted that one. The check after each poll had the same gap. The voyages, which go by what clients saw, did not.

**Fix.** The judge goes by the first character that is left. The check looks at them all.

**Since then** the edit of that test [keeps its side](a-reissued-insert-changed-sides-unreported.md). The judge's rule stays, but no script reaches it any longer.
