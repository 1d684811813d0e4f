# A wording that its author had replaced was offered as a side

- Class: wrong
- State: mended
- Found by: `fuzz --crossings`, seed 771001599; one seed in 3,000
- Cases: none
- Test: `a_wording_that_an_import_has_outdated_is_no_side_though_no_checkpoint_has_the_import`

**How it showed.** An author deleted a line, and later imported another version of the next. When a ship's edit came, the conflict also offered that next line as it was before the import. To choose it undid the import.

**Cause.** To save work, a review with no conflict in sight did not read the wordings that no checkpoint had. So the older wording was not brought up to date, and objected.

**Fix.** A review that is about to publish anything reads them all, and works out its response again (`seals/review.rs`). One that publishes nothing costs what it did.
