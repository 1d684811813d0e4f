# Two replacements in one word, within seconds, went unmarked

- Class: wrong
- State: mended
- Found by: a test of the rule for live typing
- Cases: none
- Test: `two_replacements_in_one_word_are_a_conflict_however_close_in_time` and `so_are_they_if_one_author_had_typed_that_word_and_none_if_it_had_seen_the_other` in `rigs/lab/tests/simulated/conflicts/crossings.rs`

**How it showed.** Two people in contact made "145" read "245" and "148" at the same moment. Everyone read "248", with no conflict.

**Cause.** A blind change that came within three seconds of the last key was live typing, unless both had replaced the same characters.

**Fix.** An author who has replaced part of a word publishes its seal if another does so too, and that one's clock is no higher. Of two such edits, that holds for one.

**Cost.** An insert after its author's own text has a low clock whatever was seen. It counts only within ten seconds, and can then raise a needless conflict.
