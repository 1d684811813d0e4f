# Two replacements in one word, within seconds, go unmarked

- Class: wrong
- State: open
- Found by: a test of the rule for live typing
- Cases: none
- Test: `known_issue_two_replacements_in_one_word_within_seconds_are_no_conflict` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it shows.** Two people in contact make "145" read "245" and "148" at the same moment. Everyone reads "248", with no conflict.

**Cause.** A blind change that comes within three seconds of the last key is live typing, unless both have replaced the same characters.

**Why it is open.** a095cdaf has a rule that mends it, and [fails the test of a thin link](../seals-when-behind.md#later-steps).
