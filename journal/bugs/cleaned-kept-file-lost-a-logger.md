# `git clean` took a logger's kept file, and its later lines were lost

- Class: lost
- State: mended
- Found by: an independent test of the fixes to `mirror`
- Cases: none
- Test: `a_logger_goes_on_though_its_kept_file_is_cleaned_away` in `crates/daemon/tests/processes/habits.rs`

**How it showed.** An update had left a logger writing to `saved-during-export-…`. `git clean -f` removed that, and no more readings came. Nothing said so.

**Cause.** The kept file had no other name.

**Fix.** It has a hard link among the bases, from which it comes back for as long as it is open. A volume without hard links cannot do that.

**Tried.** At first it also came back if it was closed or only moved, and then doubled rows: `a_kept_file_that_is_moved_or_closed_does_not_come_back`. An independent tester found that.
